// A space's programs, and what their derived values depend on.
import { badge, code, group, h, muted, row, table } from "./dom.js";
import { dependencyGraph } from "./graph.js";
import { json } from "./json.js";
import { byText, ListPanel } from "./pager.js";
import type { View } from "./view.js";

type Program = Record<"streams" | "derived" | "onChange" | "acceptFrom", string[]> & {
  name: string;
  code: string;
  config: unknown;
  can?: string[];
  limits?: { cpuMs: number };
  paused?: true;
};

const MOST_PROGRAMS = 200;

function names(list: string[]) {
  const chips = list.map((name) => code(name || '""'));
  return list.length > 0 ? h("div", { class: "chips" }, ...chips) : muted("–");
}

function drawPrograms(programs: Program[], otherwise: string) {
  const rows = programs.map((program) =>
    row(
      group(
        h("b", {}, program.name),
        group(muted(program.code.slice(0, 8))),
        program.paused && badge("paused", "warn"),
      ),
      ...[program.streams, program.derived, program.onChange, program.acceptFrom].map(names),
      group(
        program.can ? names(program.can) : muted("everything"),
        program.limits && group(muted(`${program.limits.cpuMs} ms of CPU a run`)),
      ),
      json(program.config),
    ),
  );
  return table(["Program", "Streams", "Derived", "On change", "Accepts", "Can", "Config"], rows, otherwise);
}

export const programs: View = (api, space) => {
  const list = new ListPanel<Program>(api, {
    title: "Programs",
    path: `${space}/programs`,
    field: "programs",
    size: MOST_PROGRAMS,
    finder: byText((it) =>
      [it.name, it.code, it.streams, it.derived, it.onChange, it.can, it.paused && "paused"].join("\n"),
    ),
  });
  const follow = async () =>
    list.panel.show(await list.load(), (found) =>
      group(drawPrograms(found.items, list.nothing(found, "No programs.")), list.pager.draw(found.next)),
    );
  return [list.panel.repeat(api.signal, follow), dependencyGraph(api, space)];
};
