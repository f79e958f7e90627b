// A line plot of the last minutes, which ends at its newest point.
import { clock, h, svg } from "./dom.js";

/** A point without a value breaks the line. One that is partial leaves some nodes out. */
type Point = { at: number; value?: number; isPartial: boolean };
type Line = { label: string; points: Point[] };

const [SPAN_MS, TICK_MS] = [900_000, 180_000];
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [480, 190, 58, 464, 10, 164];

/** The least of 1, 2, 5, 10, 20… that is not below `value`. */
function roundUp(value: number): number {
  const power = 10 ** Math.floor(Math.log10(value));
  return ([1, 2, 5].find((step) => step * power >= value) ?? 10) * power;
}

/** The nodes that are left out may have had all the traffic, so their absence must not pass for none. */
const known = ({ value, isPartial }: Point) => (isPartial && !value ? undefined : value);

export function plot(title: string, now: number, lines: Line[], format: (value: number) => string) {
  const points = lines.flatMap((line) => line.points);
  const most = roundUp(Math.max(1, ...points.map(({ value }) => value ?? 0)));
  const x = (at: number) => RIGHT - ((now - at) / SPAN_MS) * (RIGHT - LEFT);
  const y = (value: number) => BOTTOM - (value / most) * (BOTTOM - TOP);

  const wholeFrom = Math.min(now, ...points.filter((it) => !it.isPartial).map((it) => it.at));
  const gap = svg("rect", {
    class: "gap",
    x: LEFT,
    y: TOP,
    width: x(wholeFrom) - LEFT,
    height: BOTTOM - TOP,
  });
  const grid = [0, most / 2, most].flatMap((value) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(value)}H${RIGHT}` }),
    svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const ticks = Array.from({ length: SPAN_MS / TICK_MS }, (_, n) => now - (now % TICK_MS) - n * TICK_MS);
  const times = ticks.flatMap((at) => [
    svg("path", { class: "grid", d: `M${x(at)} ${TOP}V${BOTTOM + 4}` }),
    svg("text", { x: x(at), y: HEIGHT - 6, "text-anchor": "middle" }, clock(at).slice(0, -3)),
  ]);
  const paths = lines.flatMap(({ points }, index) =>
    [false, true].map((isPartial) => {
      const values = points.map((point) => (point.isPartial === isPartial ? known(point) : undefined));
      // The step of no length makes a lone point a dot.
      const steps = points.map(({ at }, n) =>
        values[n] === undefined ? "" : `${values[n - 1] === undefined ? "M" : "L"}${x(at)} ${y(values[n])}h0`,
      );
      return svg("path", { class: `line series-${index}${isPartial ? " partial" : ""}`, d: steps.join("") });
    }),
  );
  const legend = lines.map(({ label, points }, index) => {
    const value = points.map(known).at(-1);
    const newest = h("b", {}, value === undefined ? "–" : format(value));
    return h("span", { class: `key series-${index}` }, `${label} `, newest);
  });
  const frame = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title };
  const picture = svg("svg", frame, gap, ...grid, ...times, ...paths.reverse());
  return h("figure", {}, h("figcaption", {}, h("h3", {}, title), ...legend), picture);
}
