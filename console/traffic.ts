// The whole cluster's load and latency, and the nodes that do not answer. Neither needs the control group.
import type { Api } from "./api.js";
import { badge, code, count, duration, figures, group, h, note, row, table } from "./dom.js";
import { type History, type Interval, intervalsOf } from "./metrics.js";
import { plot } from "./plot.js";
import { Panel } from "./view.js";

type Survey = History & { node: string | null; nodes: number; unreachable: string[]; unasked: string[] };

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

function draw(survey: Survey) {
  const intervals = intervalsOf(survey);
  const line = (label: string, key: keyof Interval) => ({
    label,
    points: intervals.map((interval) => ({ at: interval.at, value: interval[key] })),
  });
  const amount = (value: number) => count(Number(value.toPrecision(3)));
  const rate = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
  const plots = [
    plot("Requests per second", [line("all", "rate"), line("429 and 5xx", "errorRate")], rate),
    plot("Latency", [line("median", "median"), line("99th percentile", "slowest")], duration),
    plot("Events per second", [line("handled", "eventRate")], rate),
    plot("CPU", [line("cores in use", "cores")], amount),
  ];
  return group(
    drawReach(survey),
    h("div", { class: "plots" }, ...plots),
    note(
      "Of all nodes that answer, since each one's start. A post that waits for its result counts that wait.",
    ),
  );
}

export function traffic(api: Api): Node {
  const panel = new Panel("Traffic");
  const ask = async () => JSON.parse(await api.send("GET", "/v1/cluster/traffic", ANSWER_MS));
  return panel.repeat(api.signal, async () => panel.show(await ask(), draw));
}
