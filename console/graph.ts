// The dependency graph, in columns: each derived value stands to the right of all that it read.
import { empty, group, h, note, shorten, svg } from "./dom.js";

type Input = { id: string } | { prefix: string };
type Derived = { id: string; stale: boolean; inputs: Input[] };
type Box = { label: string; kind: string; inputs: Box[]; column: number; row: number };

const MOST_INPUTS = 8;
const [WIDTH, HEIGHT, COLUMN_STEP, ROW_STEP, LABEL_LENGTH] = [220, 32, 290, 54, 26];

/** Boxes come in the order in which a walk finishes them, which keeps inputs level with their readers. */
function layOut(nodes: Derived[]): Box[] {
  const derived = new Map(nodes.map((node) => [node.id, node]));
  const boxes = new Map<string, Box>();
  const nextRow: number[] = [];

  function place(key: string, label: string, kind: string, findInputs = (): Box[] => []): Box {
    const known = boxes.get(key);
    if (known) return known;
    // It is known before its inputs are, so that a cycle ends the walk.
    const box: Box = { label, kind, inputs: [], column: 0, row: 0 };
    boxes.set(key, box);
    box.inputs = findInputs();
    box.column = Math.max(0, ...box.inputs.map((input) => input.column + 1));
    box.row = Math.max(nextRow[box.column] ?? 0, box.inputs[0]?.row ?? 0);
    nextRow[box.column] = box.row + 1;
    return box;
  }

  function visit(input: Input): Box {
    if ("prefix" in input) return place(`range ${input.prefix}`, `${input.prefix}*`, "range");
    const node = derived.get(input.id);
    const kind = node?.stale ? "derived stale" : input.id.startsWith("@") ? "derived" : "doc";
    return place(`id ${input.id}`, input.id, kind, () => {
      const inputs = node?.inputs ?? [];
      const shown = inputs.slice(0, MOST_INPUTS).map(visit);
      const rest = inputs.length - shown.length;
      return rest > 0 ? [...shown, place(`rest ${input.id}`, `and ${rest} more`, "range")] : shown;
    });
  }

  for (const { id } of nodes) visit({ id });
  return [...boxes.values()];
}

const corner = ({ column, row }: Box) => ({ x: 1 + column * COLUMN_STEP, y: 1 + row * ROW_STEP });

/** Across the gap between two columns, from the height `from` to the height `to`. */
function curve(from: number, to: number): string {
  const gap = COLUMN_STEP - WIDTH - 1;
  return `c${gap / 2} 0 ${gap / 2} ${to - from} ${gap} ${to - from}`;
}

/** One that passes a column runs between two rows, where no box can be. */
function edge(from: Box, to: Box) {
  const [start, end] = [corner(from), corner(to)];
  const [y1, y2] = [start.y + HEIGHT / 2, end.y + HEIGHT / 2];
  const lane = y1 + (y1 > y2 ? -ROW_STEP : ROW_STEP) / 2;
  const way =
    to.column === from.column + 1
      ? curve(y1, y2)
      : `${curve(y1, lane)}H${end.x - COLUMN_STEP + WIDTH}${curve(lane, y2)}`;
  return svg("path", { class: "edge", d: `M${start.x + WIDTH} ${y1}${way}m-6 -4l6 4l-6 4` });
}

function drawBox(box: Box) {
  const { x, y } = corner(box);
  return svg(
    "g",
    { class: box.kind },
    svg("title", {}, box.label),
    svg("rect", { x, y, width: WIDTH, height: HEIGHT, rx: 7 }),
    svg("text", { x: x + 12, y: y + 20 }, shorten(box.label, LABEL_LENGTH)),
  );
}

export function drawGraph({ nodes, next }: { nodes: Derived[]; next: string | null }) {
  if (nodes.length === 0) return empty("No derived values.");
  const boxes = layOut(nodes);
  const width = Math.max(...boxes.map((box) => corner(box).x)) + WIDTH + 1;
  const height = Math.max(...boxes.map((box) => corner(box).y)) + ROW_STEP;
  const edges = boxes.flatMap((box) => box.inputs.map((input) => edge(input, box)));
  const more = next === null ? "" : ` The first ${nodes.length} derived values are shown.`;
  return group(
    h("div", { class: "scroll graph" }, svg("svg", { width, height }, ...edges, ...boxes.map(drawBox))),
    note(
      `Arrows lead from what was read to the derived value. A dashed box is a listing; an amber one is stale.${more}`,
    ),
  );
}
