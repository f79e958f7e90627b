// What committed runs have logged, newest first.
import { address } from "./address.js";
import { badge, code, group, h, muted, note, row, table, time } from "./dom.js";
import { contains, searchBox } from "./pager.js";
import { Panel, type View } from "./view.js";

const TONES = { debug: "plain", info: "plain", warn: "warn", error: "bad" } as const;
const MOST_LINES = 500;

/** With its name, the origin of a query's error. */
export const QUERY = "query ";

export type Line = Record<"program" | "origin" | "text", string> & {
  number: number;
  at: number;
  level: keyof typeof TONES;
};

function drawLines({ lines, search, space }: { lines: Line[]; search: string; space: string }) {
  const from = (event: string) =>
    event.startsWith("@") || event.startsWith(QUERY)
      ? muted(event)
      : h("a", { class: "muted", href: address("Causes", space, { event }) }, event);
  const matches = lines.filter((it) =>
    contains([it.level, it.program, it.origin, it.text].join("\n"), search),
  );
  const rows = matches.map(({ at, level, program, origin, text }) =>
    row(time(at), badge(level, TONES[level]), code(program), h("pre", {}, text), from(origin)),
  );
  return group(
    table(
      ["Time", "Level", "Program", "Text", "From"],
      rows.reverse(),
      search ? "No match." : "Nothing has been logged.",
    ),
    lines.length === MOST_LINES && note(`The newest ${MOST_LINES} lines are shown.`),
  );
}

export const logs: View = (api, space, name) => {
  let search = "";
  const box = searchBox("Search logs", "Search", (text) => {
    search = text;
    panel.refresh();
  });
  const panel: Panel = new Panel("Logs", box);
  let lines: Line[] = [];
  const follow = async (): Promise<void> => {
    // The last line is asked for again. If it is gone or another, the space has been deleted or rolled back.
    const last = lines.at(-1);
    const path = `${space}/logs?limit=10000&after=${last ? last.number - 1 : 0}`;
    const page = await api.get<{ logs: Line[]; next: number | null }>(path);
    if (last && JSON.stringify(page.logs[0]) !== JSON.stringify(last)) {
      lines = [];
      return follow();
    }
    lines = [...lines.slice(0, -1), ...page.logs].slice(-MOST_LINES);
    panel.show({ lines, search, space: name }, drawLines);
    if (page.next !== null) panel.refresh();
  };
  return [panel.repeat(api.signal, follow)];
};
