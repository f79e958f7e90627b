// Spaces or programs, ranked by what they have used.
import { address } from "./address.js";
import type { Api } from "./api.js";
import { badge, choice, count, duration, group, h, muted, note, row, size, table } from "./dom.js";
import { contains, Pager, searchBox } from "./pager.js";
import { Panel, type View } from "./view.js";

type Figure =
  "tenant" | "runs" | "failed" | "queries" | "failedQueries" | "cpuMs" | "requests" | "bytesWritten";
type Line = Record<Figure, number> & { space: string; program?: string };

const PAGE = 50;
const HOUR_MS = 3_600_000;
const HOURS = { "Last hour": 1, "Last day": 24, "Last 7 days": 7 * 24, "Last 35 days": 35 * 24 };
const RANKS = {
  "Most CPU": (line: Line) => line.cpuMs,
  "Most failures": (line: Line) => line.failed + line.failedQueries,
  "Most runs": (line: Line) => line.runs,
};
const HEADINGS = ["CPU", "Runs", "Failed", "Queries", "Failed queries", "Requests", "Written"];

function cells({ space, tenant, program, ...used }: Line) {
  const failures = (number: number) => (number > 0 ? badge(count(number), "bad") : "0");
  return row(
    program
      ? h("b", {}, program)
      : group(h("a", { href: address("Usage", space) }, space), tenant > 0 && muted(` tenant ${tenant}`)),
    duration(used.cpuMs),
    count(used.runs),
    failures(used.failed),
    count(used.queries),
    failures(used.failedQueries),
    count(used.requests),
    size(used.bytesWritten),
  );
}

async function readAll(api: Api, path: string, from: number): Promise<Line[]> {
  const lines: Line[] = [];
  for (let after: string | null = ""; after !== null; ) {
    const query = new URLSearchParams({ from: `${from}`, limit: "10000", after });
    const page: { usage: Line[]; next: string | null } = JSON.parse(
      await api.send("GET", `${path}&${query}`),
    );
    lines.push(...page.usage);
    after = page.next;
  }
  return lines;
}

/** It has all lines, so only another period needs a new request. */
function ranking(api: Api, title: string, path: string, heading: string, pauseMs: number) {
  let lines: Line[] | undefined;
  let search = "";
  const pager = new Pager<number>(() => {
    panel.clear();
    show();
  });
  const rank = choice("Rank", Object.keys(RANKS), () => pager.restart());
  const period = choice("Period", Object.keys(HOURS), () => {
    lines = undefined;
    pager.restart();
    panel.restart();
  });
  const box = searchBox("Search names", "Search", (text) => {
    search = text;
    pager.restart();
  });
  const panel: Panel = new Panel(title, rank, period, box);

  function show() {
    if (!lines) return;
    const weight = RANKS[rank.value as keyof typeof RANKS];
    const ranked = lines.filter((line) => contains(line.program ?? line.space, search));
    ranked.sort((one, other) => weight(other) - weight(one) || other.cpuMs - one.cpuMs);
    const end = (pager.place ?? 0) + PAGE;
    const page = { shown: ranked.slice(end - PAGE, end), next: ranked.length > end ? end : undefined };
    panel.showUnlessInUse(page, ({ shown, next }) =>
      group(
        table(
          [heading, ...HEADINGS],
          shown.map(cells),
          search ? "No match." : "Nothing has run in this time.",
        ),
        pager.draw(next),
        note(
          `The period is extended to whole hours. Runs take up to 15 s to count, and this is read every ${duration(pauseMs)}.`,
        ),
      ),
    );
  }

  const follow = async () => {
    const asked = period.value as keyof typeof HOURS;
    const read = await readAll(api, path, Date.now() - HOURS[asked] * HOUR_MS);
    if (asked === period.value) lines = read;
    show();
  };
  return panel.repeat(api.signal, follow, pauseMs);
}

export const usage: View = (api, space) => [
  ranking(api, "Usage", `${space}/usage?by=program`, "Program", 5000),
];

/** Each round reads every space. */
export const topSpaces: View = (api) => [ranking(api, "Ranking", "/v1/usage?by=space", "Space", 30_000)];
