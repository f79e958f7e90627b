// The load, latency and troubles of the cluster or of one node, and the nodes that do not answer. None needs the control group.
import { address } from "./address.js";
import type { Api } from "./api.js";
import { badge, code, count, duration, figures, group, h, muted, note, row, table } from "./dom.js";
import { type History, type Interval, intervalsOf } from "./metrics.js";
import { plot } from "./plot.js";
import { drawTroubles, type Trouble } from "./troubles.js";
import { Panel } from "./view.js";

type Survey = History & {
  node: string | null;
  troubles: Trouble[];
  unreachable: string[];
  unasked: string[];
};

/** In a large fleet with many silent nodes, a survey takes up to 7.5 s. */
const ANSWER_MS = 10_000;

function drawReach({ node, nodes, unreachable, unasked }: Survey) {
  const list = (label: Node, names: string[]) =>
    names.length > 0 ? [row(label, h("div", { class: "chips" }, ...names.map(code)))] : [];
  const rows = [
    ...list(badge("unreachable", "bad"), unreachable),
    ...list(badge("could not be asked", "warn"), unasked),
  ];
  const reached = nodes - unreachable.length - unasked.length;
  return group(
    figures({ [`Nodes reached from ${node ?? "here"}`]: `${count(reached)} of ${count(nodes)}` }),
    rows.length > 0 && table(["Left out of the plots", "Nodes"], rows, ""),
  );
}

function draw([survey, only]: [Survey, string | null]) {
  const intervals = intervalsOf(survey);
  const line = (label: string, key: Exclude<keyof Interval, "at" | "isPartial">) => ({
    label,
    points: intervals.map(({ at, isPartial, ...values }) => ({ at, isPartial, value: values[key] })),
  });
  const amount = (value: number) => count(Number(value.toPrecision(3)));
  const rate = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
  const { at, nodes } = survey;
  const plots = [
    plot("Requests per second", at, [line("all", "rate"), line("429 and 5xx", "errorRate")], rate),
    plot("Latency", at, [line("median", "median"), line("99th percentile", "slowest")], duration),
    plot("Events per second", at, [line("handled", "eventRate")], rate),
    plot("CPU", at, [line("cores in use", "cores")], amount),
  ];
  return group(
    drawReach(survey),
    h("div", { class: "plots" }, ...plots),
    note(
      `${only ? `These are of ${only} alone` : `These add up ${count(nodes)} nodes`}. Where a plot is shaded, a node had not started or does not answer, so a dashed line has only the others' part. A post that waits for its result counts that wait.`,
    ),
  );
}

export function traffic(api: Api): Node[] {
  const only = new URLSearchParams(location.hash.slice(1)).get("node");
  const scope = only
    ? [h("b", {}, only), h("a", { href: address("Cluster", "") }, "All nodes")]
    : [muted("Sum of all nodes")];
  const [plots, troubles] = [new Panel("Traffic", ...scope), new Panel("When it was slow")];
  const path = `/v1/cluster/traffic${only ? `?${new URLSearchParams({ node: only })}` : ""}`;
  let asking: Promise<Survey> | undefined;
  const ask = () => {
    asking ??= api
      .send("GET", path, ANSWER_MS)
      .then(JSON.parse)
      .finally(() => {
        asking = undefined;
      });
    return asking;
  };
  const followTroubles = async () => {
    const { troubles: found, unreachable, unasked } = await ask();
    troubles.showUnlessInUse({ troubles: found, silent: [...unreachable, ...unasked] }, drawTroubles);
  };
  return [
    plots.repeat(api.signal, async () => plots.show([await ask(), only], draw)),
    troubles.repeat(api.signal, followTroubles),
  ];
}
