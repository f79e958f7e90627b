// A space's status, and what is waiting on what.
import type { Api } from "./api.js";
import { badge, code, count, duration, figures, group, muted, row, table } from "./dom.js";
import { schedules } from "./schedules.js";
import { Panel, polled, type View } from "./view.js";

type Status = Record<"seq" | "tenant" | "pendingEvents" | "pendingEffects" | "oldestPendingMs", number> & {
  executor: string | null;
  leader: string;
  replicas: string[];
  stuck: boolean;
  overloaded: boolean;
  deleting: boolean;
  restoring: boolean;
  rollbackNoticedAt: number | null;
};
type Backlog = { pending: number; waitingFor: string };
type Queue = {
  programs: (Backlog & { program: string; oldest?: { id: string; stream: string; waitedMs: number } })[];
  targets: (Backlog & { space: string })[];
  delayedSends: number;
  httpRequests: number;
  unreadable?: string[];
};

const CLUSTER_MS = 1000;

function state({ deleting, restoring, stuck, overloaded, executor, seq }: Status) {
  if (deleting) return badge("being deleted", "warn");
  if (restoring) return badge("being restored", "warn");
  if (stuck) return badge("stuck", "bad");
  if (overloaded) return badge("overloaded", "warn");
  return executor ? badge("active", "good") : badge(seq === 0 ? "never written" : "idle");
}

function drawStatus([status, down]: [Status, string[]]) {
  const copies = status.replicas.flatMap((name, at) => [
    at > 0 && ", ",
    down.includes(name) ? badge(`${name} is down`, "bad") : name,
  ]);
  return group(
    figures({
      State: state(status),
      ...(status.rollbackNoticedAt && {
        "Rolled back": badge(`noticed ${new Date(status.rollbackNoticedAt).toLocaleString()}`, "bad"),
      }),
      ...(status.tenant > 0 && { Tenant: `${status.tenant}` }),
      Seq: count(status.seq),
      "Pending events": count(status.pendingEvents),
      "Pending effects": count(status.pendingEffects),
      "Longest wait": duration(status.oldestPendingMs),
    }),
    table(
      ["Executor", "Leader", "Copies"],
      [row(status.executor ?? muted("none"), status.leader, group(...copies))],
      "",
    ),
  );
}

function drawQueue({ programs, targets, delayedSends, httpRequests, unreadable = [] }: Queue) {
  const rows = [
    ...programs.map(({ program, pending, oldest, waitingFor }) =>
      row(
        group("Events for ", code(program)),
        count(pending),
        oldest ? group(code(oldest.stream), ` for ${duration(oldest.waitedMs)} `, muted(oldest.id)) : "",
        waitingFor,
      ),
    ),
    ...targets.map(({ space, pending, waitingFor }) =>
      row(group("Effects for ", code(space)), count(pending), muted("–"), waitingFor),
    ),
    ...unreadable.map((records) =>
      row(`No copy can read ${records}`, muted("–"), muted("–"), "a disk to be mended"),
    ),
  ];
  return group(
    figures({ "Delayed sends": count(delayedSends), "HTTP requests": count(httpRequests) }),
    table(["What", "Pending", "Oldest", "Waiting for"], rows, "No event or effect is waiting."),
  );
}

/** None unless the token is the admin's, and the control group answers soon. */
function nodesDown(api: Api): Promise<string[]> {
  const named = ({ name, up }: { name: string; up: boolean }) => (up ? [] : name);
  return api.send("GET", "/v1/cluster", CLUSTER_MS).then(
    (text) => JSON.parse(text).nodes.flatMap(named),
    () => [],
  );
}

function statusPanel(api: Api, space: string) {
  const panel = new Panel("Status");
  return panel.repeat(api.signal, async () =>
    panel.show(await Promise.all([api.get<Status>(space), nodesDown(api)]), drawStatus),
  );
}

export const overview: View = (api, space) => [
  statusPanel(api, space),
  polled(api, "Waiting", `${space}/queue`, drawQueue),
  schedules(api, space),
];
