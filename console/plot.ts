// A line plot of the last minutes, which ends at its newest point.
import { h, svg } from "./dom.js";

/** A point without a value breaks the line. */
type Line = { label: string; points: { at: number; value?: number }[] };

const SPAN_MS = 900_000;
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [480, 190, 58, 474, 10, 164];

/** The least of 1, 2, 5, 10, 20… that is not below `value`. */
function roundUp(value: number): number {
  const power = 10 ** Math.floor(Math.log10(value));
  return ([1, 2, 5].find((step) => step * power >= value) ?? 10) * power;
}

export function plot(title: string, lines: Line[], format: (value: number) => string) {
  const points = lines.flatMap((line) => line.points);
  const now = points.at(-1)?.at ?? 0;
  const most = roundUp(Math.max(1, ...points.map(({ value }) => value ?? 0)));
  const x = (at: number) => RIGHT - ((now - at) / SPAN_MS) * (RIGHT - LEFT);
  const y = (value: number) => BOTTOM - (value / most) * (BOTTOM - TOP);

  const grid = [0, most / 2, most].flatMap((value) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(value)}H${RIGHT}` }),
    svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const times = [
    svg("text", { x: LEFT, y: HEIGHT - 6 }, `${SPAN_MS / 60_000} min ago`),
    svg("text", { x: RIGHT, y: HEIGHT - 6, "text-anchor": "end" }, "now"),
  ];
  const paths = lines.map(({ points }, index) => {
    // The step of no length makes a lone point a dot.
    const steps = points.map(({ at, value }, n) =>
      value === undefined ? "" : `${points[n - 1]?.value === undefined ? "M" : "L"}${x(at)} ${y(value)}h0`,
    );
    return svg("path", { class: `line series-${index}`, d: steps.join("") });
  });
  const legend = lines.map(({ label, points }, index) => {
    const value = points.at(-1)?.value;
    const newest = h("b", {}, value === undefined ? "–" : format(value));
    return h("span", { class: `key series-${index}` }, `${label} `, newest);
  });
  const frame = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title };
  const picture = svg("svg", frame, ...grid, ...times, ...paths.reverse());
  return h("figure", {}, h("figcaption", {}, h("h3", {}, title), ...legend), picture);
}
