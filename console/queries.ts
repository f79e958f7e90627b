// The errors of a space's failed queries, which its log holds.
import type { Api } from "./api.js";
import { code, folded, group, note, row, table, time } from "./dom.js";
import { type Line, QUERY } from "./logs.js";
import { Panel } from "./view.js";

const POLL_MS = 5000;

function cells({ at, program, origin, text }: Line) {
  const [message, ...stack] = text.split("\n");
  const error = stack.length > 0 ? folded(code(message), stack.join("\n")) : code(message);
  return row(code(`${program}/${origin.slice(QUERY.length)}`), error, time(at));
}

const draw = (lines: Line[]) =>
  group(
    table(["Query", "Its last error", "Time"], lines.map(cells), "The log holds no error of a query."),
    lines.length > 0 && note("A space logs one error of each query in 10 s."),
  );

export function queryErrors(api: Api, space: string): Node {
  const panel = new Panel("Errors of queries");
  const follow = async () => {
    const last = new Map<string, Line>();
    for (let after: number | null = 0; after !== null; ) {
      const page: { logs: Line[]; next: number | null } = await api.get(
        `${space}/logs?limit=10000&after=${after}`,
      );
      for (const line of page.logs)
        if (line.origin.startsWith(QUERY)) last.set(`${line.program} ${line.origin}`, line);
      after = page.next;
    }
    panel.show([...last.values()].reverse(), draw);
  };
  return panel.repeat(api.signal, follow, POLL_MS);
}
