// All that an event has led to, and where the time went.
import type { Api } from "./api.js";
import { badge, code, duration, group, h, muted, note, row, svg, table } from "./dom.js";
import { linkTo } from "./events.js";
import { Panel } from "./view.js";

type Hop = Record<"startedAt" | "finishedAt" | "attempt", number | null> &
  Record<"kind" | "to" | "error" | "node", string | null> & {
    id: string;
    depth: number;
    space: string;
    status: keyof typeof TONES;
    waits: Record<string, number> | null;
    timers: { to: string; dueAt: number }[];
    attempts: { startedAt: number; finishedAt: number; status: number | null }[];
    omittedReplies: number;
  };
type Chain = { hops: Hop[]; truncated: boolean; unreachable: string[] };

const TONES = { done: "good", failed: "bad", pending: "warn", hidden: "plain", unknown: "plain" } as const;
const WAITS = { arrivalMs: "arrival", queueMs: "queue", loadMs: "loads", cpuMs: "CPU", commitMs: "commit" };
const [BAR_WIDTH, DEEPEST_INDENT] = [160, 12];
/** Each trace has every node read its notes. */
const POLL_MS = 5000;

function draw({ hops, truncated, unreachable }: Chain) {
  const times = hops.flatMap((hop) => [hop.startedAt ?? [], hop.finishedAt ?? []].flat());
  const start = Math.min(...times);
  const x = (at: number) => ((at - start) / Math.max(1, Math.max(...times) - start)) * (BAR_WIDTH - 2);
  const cells = ({
    id,
    depth,
    space,
    kind,
    to,
    status,
    error,
    attempt,
    node,
    startedAt,
    finishedAt,
    waits,
    timers,
    attempts,
    omittedReplies,
  }: Hop) => {
    const parts = Object.entries(WAITS).flatMap(([key, name]) =>
      waits?.[key] ? `${name} ${duration(waits[key])}` : [],
    );
    const details = [
      parts.join(", "),
      ...attempts.map(
        (it) =>
          `attempt at +${duration(it.startedAt - start)}: ${it.status ?? "no answer"} after ${duration(it.finishedAt - it.startedAt)}`,
      ),
      ...timers.map((it) => `timer for ${it.to}, set for +${duration(it.dueAt - start)}`),
      omittedReplies > 0 && `${omittedReplies} more replies`,
    ];
    const hasEnded = startedAt !== null && finishedAt !== null;
    const bar =
      hasEnded && svg("rect", { x: x(startedAt), width: 2 + x(finishedAt) - x(startedAt), height: 10 });
    const name = to === null ? space : kind === "request" ? to : `${space}/${to}`;
    return row(
      h(
        "div",
        { class: "hop" },
        "\u2003".repeat(Math.min(depth, DEEPEST_INDENT)),
        group(muted(`${kind ?? "event"} `), code(name), group(kind === "request" ? muted(id) : linkTo(id))),
      ),
      group(badge(error ?? status, TONES[status]), (attempt ?? 1) > 1 && muted(` attempt ${attempt}`)),
      group(
        svg("svg", { class: "bar", width: BAR_WIDTH, height: 10, "aria-hidden": "true" }, bar),
        group(
          startedAt !== null && muted(`+${duration(startedAt - start)}`),
          hasEnded && `, took ${duration(finishedAt - startedAt)}`,
        ),
      ),
      group(...details.map((text) => group(text))),
      muted(node ?? ""),
    );
  };
  const isForgotten = (hop: Hop) => hop.finishedAt === null && !["pending", "hidden"].includes(hop.status);
  return group(
    table(["Hop", "Status", "Time", "Details", "Node"], hops.map(cells), ""),
    hops.some(isForgotten) &&
      note("No node remembers the runs that have no times, so some of what they led to may be missing."),
    unreachable.length > 0 &&
      note(`These nodes have not answered, so their hops may be missing: ${unreachable.join(", ")}.`),
    truncated && note("The chain has more hops than these. Follow a later one's link for more."),
  );
}

export function trace(api: Api, space: string, id: string): Node {
  const panel = new Panel("What it led to");
  const follow = async () =>
    panel.show(JSON.parse(await api.send("GET", `${space}/events/${id}/trace`)), draw);
  return panel.repeat(api.signal, follow, POLL_MS);
}
