// The nodes and shards, and this node's traffic.
import { badge, count, duration, figures, group, h, muted, note, row, table } from "./dom.js";
import { between, type Interval, readSample, type Sample } from "./metrics.js";
import { plot, SPAN_MS } from "./plot.js";
import { Panel, polled, type View } from "./view.js";

type Member = Record<"name" | "role" | "machine" | "url" | "liveness", string> &
  Record<"up" | "draining" | "awaited" | "control", boolean> &
  Record<"shards" | "leads" | "spaces", number>;
type Cluster = { nodes: Member[] } & Record<
  "shards" | "groups" | "short" | "unreported" | "changing",
  number
>;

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
  );
}

function drawCluster({ nodes, shards, groups, short, unreported, changing }: Cluster) {
  const headings = ["Node", "State", "Role", "Machine", "Shard copies", "Leads", "Spaces"];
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

function drawTraffic(intervals: Interval[]) {
  const line = (label: string, key: keyof Interval) => ({
    label,
    points: intervals.map((interval) => ({ at: interval.at, value: interval[key] })),
  });
  const rate = (value: number) => count(Number(value.toPrecision(3)));
  const plots = [
    plot("Requests per second", [line("all", "rate"), line("429 and 5xx", "errorRate")], rate),
    plot("Latency", [line("median", "median"), line("99th percentile", "slowest")], duration),
  ];
  return group(
    h("div", { class: "plots" }, ...plots),
    note("Since this view was opened. A post that waits for its result counts that wait."),
  );
}

export const cluster: View = (api) => {
  const traffic = new Panel("Traffic at this node");
  let intervals: Interval[] = [];
  let last: Sample | undefined;
  const measure = async () => {
    const sample = readSample(await api.send("GET", "/metrics"), performance.now());
    if (last) intervals = [...intervals.filter(({ at }) => at >= sample.at - SPAN_MS), between(last, sample)];
    last = sample;
    traffic.show(intervals, drawTraffic);
  };
  return [polled(api, "Nodes and shards", "/v1/cluster", drawCluster), traffic.repeat(api.signal, measure)];
};
