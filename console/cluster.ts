// The nodes and shards, as the control group knows them.
import { address } from "./address.js";
import { type Api, ApiError, pause } from "./api.js";
import { badge, count, figures, group, h, muted, row, table, time } from "./dom.js";
import { learnNodes } from "./reach.js";
import { traffic } from "./traffic.js";
import { Panel, polled, type View } from "./view.js";

type Member = Record<"name" | "role" | "machine" | "url" | "liveness", string> &
  Record<"up" | "draining" | "awaited" | "control", boolean> &
  Record<"shards" | "leads" | "spaces", number>;
type Cluster = { nodes: Member[] } & Record<
  "shards" | "groups" | "short" | "unreported" | "changing",
  number
>;

type Entry = { at: number; what: string; why: string | null };

function nodeRow({
  name,
  role,
  machine,
  url,
  up,
  liveness,
  draining,
  awaited,
  control,
  shards,
  leads,
  spaces,
}: Member) {
  const ofStore = (value: number) => (role === "executor" ? muted("–") : count(value));
  return row(
    url === location.origin
      ? group(name, " ", muted("(this node)"))
      : /^https?:/.test(url)
        ? h("a", { href: `${url}/console` }, name)
        : name,
    up
      ? draining
        ? badge("draining", "warn")
        : badge("up", "good")
      : badge(awaited ? `${liveness}, awaited` : liveness, liveness === "down" ? "bad" : "warn"),
    control ? `${role}, control` : role,
    machine,
    ofStore(shards),
    ofStore(leads),
    count(spaces),
    h("a", { href: address("Cluster", "", { node: name }) }, "Traffic"),
  );
}

function drawCluster({ nodes, shards, groups, short, unreported, changing }: Cluster) {
  const headings = ["Node", "State", "Role", "Machine", "Shard copies", "Leads", "Spaces", ""];
  return group(
    figures({
      "Nodes up": `${nodes.filter((node) => node.up).length} of ${nodes.length}`,
      Shards: count(shards),
      "Groups, with control": count(groups),
      "Groups short of copies": short > 0 ? badge(count(short), "warn") : "0",
      ...(unreported > 0 && { Unreported: badge(count(unreported), "warn") }),
      "Splitting or moving": count(changing),
    }),
    table(headings, nodes.map(nodeRow), "No nodes."),
  );
}

function drawHistory({ entries }: { entries: Entry[] }) {
  const entryRow = ({ at, what, why }: Entry) => row(time(at), what, why ?? "");
  const headings = ["Time", "What", "Why"];
  return table(headings, entries.map(entryRow).reverse(), "Nothing has happened yet.");
}

async function members(api: Api): Promise<Cluster> {
  const cluster = await api.get<Cluster>("/v1/cluster");
  learnNodes(
    cluster.nodes.flatMap(({ up, url }) => (up ? url : [])),
    [],
  );
  return cluster;
}

const MEMBERS_MS = 3000;

/** Keeps the nodes current that are offered if this one falls silent. */
export async function followMembers(api: Api): Promise<void> {
  for (; !api.signal.aborted; await pause(MEMBERS_MS)) {
    const error = await members(api).then(
      () => undefined,
      (error: unknown) => error,
    );
    if (error instanceof ApiError && !error.isRetryable) return;
  }
}

function membersPanel(api: Api) {
  const panel = new Panel("Nodes and shards");
  let last: Cluster | undefined;
  const doubted = (node: Member) =>
    node.url === location.origin ? { ...node, up: false, liveness: "no answer" } : node;
  return panel.repeat(api.signal, async () => {
    try {
      last = await members(api);
      panel.show(last, drawCluster);
    } catch (error) {
      if (last && !(error instanceof ApiError))
        panel.show({ ...last, nodes: last.nodes.map(doubted) }, drawCluster);
      throw error;
    }
  });
}

export const cluster: View = (api) => [
  ...traffic(api),
  membersPanel(api),
  polled(api, "History", "/v1/cluster/history?limit=30", drawHistory),
];
