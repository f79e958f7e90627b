// Spaces or programs, ranked by what they have used.
import { address } from "./address.js";
import { type Api, ApiError } from "./api.js";
import { badge, choice, count, duration, group, h, muted, note, row, size, table } from "./dom.js";
import { contains, Pager, searchBox } from "./pager.js";
import { queryErrors } from "./queries.js";
import { Panel, type View } from "./view.js";

type Figure =
  "tenant" | "runs" | "failed" | "queries" | "failedQueries" | "cpuMs" | "requests" | "bytesWritten";
type Line = Record<Figure, number> & { space: string; program?: string; isDeleted?: boolean };

const PAGE = 50;
const HOUR_MS = 3_600_000;
const HOURS = { "Last hour": 1, "Last day": 24, "Last 7 days": 7 * 24, "Last 35 days": 35 * 24 };
const RANKS = {
  "Most CPU": (line: Line) => line.cpuMs,
  "Most failures": (line: Line) => line.failed + line.failedQueries,
  "Most runs": (line: Line) => line.runs,
};
const HEADINGS = ["CPU", "Runs", "Failed", "Queries", "Failed queries", "Requests", "Written"];

function cells({ space, tenant, program, isDeleted, ...used }: Line) {
  const failures = (number: number) => (number > 0 ? badge(count(number), "bad") : "0");
  return row(
    program
      ? h("b", {}, program)
      : group(
          isDeleted ? space : h("a", { href: address("Usage", space) }, space),
          (tenant > 0 || isDeleted) && muted(` tenant ${tenant} `),
          isDeleted && badge("deleted"),
        ),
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

/** A deleted space's usage stays, also while its name's next tenant has none. */
async function withFate(api: Api, line: Line): Promise<Line> {
  if (line.program) return line;
  const { tenant, deleting } = JSON.parse(await api.send("GET", `/v1/spaces/${line.space}`));
  return { ...line, isDeleted: deleting || tenant !== line.tenant };
}

/** It has all lines, so only another period needs them read again. */
function ranking(api: Api, title: string, path: string, heading: string, pauseMs: number) {
  let lines: Line[] | undefined;
  let [search, turns] = ["", 0];
  const pager = new Pager<number>(() => {
    panel.clear();
    show().catch(() => panel.refresh());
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

  async function show() {
    const turn = ++turns;
    if (!lines) return;
    const weight = RANKS[rank.value as keyof typeof RANKS];
    const ranked = lines.filter((line) => contains(line.program ?? line.space, search));
    ranked.sort((one, other) => weight(other) - weight(one) || other.cpuMs - one.cpuMs);
    const end = (pager.place ?? 0) + PAGE;
    const shown = await Promise.all(ranked.slice(end - PAGE, end).map((line) => withFate(api, line)));
    if (turn !== turns) return;
    const page = { shown, next: ranked.length > end ? end : undefined };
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
    const read = await readAll(api, path, Date.now() - HOURS[asked] * HOUR_MS).catch((error) => {
      if (error instanceof ApiError) lines = undefined;
      throw error;
    });
    if (asked === period.value) lines = read;
    await show();
  };
  return panel.repeat(api.signal, follow, pauseMs);
}

export const usage: View = (api, space) => [
  ranking(api, "Usage", `${space}/usage?by=program`, "Program", 5000),
  queryErrors(api, space),
];

/** Each round reads every space. */
export const topSpaces: View = (api) => [ranking(api, "Ranking", "/v1/usage?by=space", "Space", 30_000)];
