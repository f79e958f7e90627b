// A space's programs, and what their derived values depend on.
import { badge, code, group, h, muted, note, row, table } from "./dom.js";
import { drawGraph } from "./graph.js";
import { json } from "./json.js";
import { polled, type View } from "./view.js";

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

function drawPrograms({ programs, next }: { programs: Program[]; next: string | null }) {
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
  return group(
    table(["Program", "Streams", "Derived", "On change", "Accepts", "Can", "Config"], rows, "No programs."),
    next !== null && note(`The first ${programs.length} are shown.`),
  );
}

export const programs: View = (api, space) => [
  polled(api, "Programs", `${space}/programs?limit=${MOST_PROGRAMS}`, drawPrograms),
  polled(api, "Dependency graph", `${space}/graph`, drawGraph),
];
