// The dependency graph, in columns: each derived value stands to the right of all that it read.
import type { Api } from "./api.js";
import { sortable } from "./documents.js";
import { code, count, empty, folded, group, h, note, shorten, svg } from "./dom.js";
import { contains, ListPanel } from "./pager.js";

type Listing = { prefix: string; above: string | null; below: string | null };
type Input = { id: string } | Listing;
type Derived = { id: string; stale: boolean; inputs: Input[] };
/** A box's text is one line or two. */
type Box = { lines: string[]; kind: string; inputs: Box[]; column: number; row: number };

/** Besides those that they read. */
const MOST_DERIVED = 100;
/** For one derived value. With more, its inputs are also given as text. */
const MOST_DOCUMENTS = 50;
const [WIDTH, HEIGHT, COLUMN_STEP, ROW_STEP, LABEL_LENGTH] = [220, 38, 290, 54, 26];

/** A listing that stopped at its limit depends only on the part that it saw. */
function linesOf(input: Input): string[] {
  if ("id" in input) return [input.id];
  const { prefix, above, below } = input;
  const rest = (id: string) => (id.startsWith(prefix) ? `…${id.slice(prefix.length)}` : id);
  const bounds = [];
  if (above !== null) bounds.push(`after ${rest(above)}`);
  // Nothing lies between an id and that id with a zero byte.
  if (below !== null)
    bounds.push(below.endsWith("\0") ? `up to ${rest(below.slice(0, -1))}` : `before ${rest(below)}`);
  return bounds.length === 0 ? [`${prefix}*`] : [`part of ${prefix}`, bounds.join(", ")];
}

/** Other derived values give the graph its shape, so each of them is drawn. */
function drawnInputs({ inputs }: Derived): Input[] {
  let room = MOST_DOCUMENTS;
  return inputs.filter((input) => ("id" in input && input.id.startsWith("@")) || room-- > 0);
}

/** Boxes come in the order in which a walk finishes them, which keeps inputs level with their readers. */
function layOut(shown: Derived[], nodes: Derived[], isWhole: boolean): Box[] {
  const derived = new Map(nodes.map((node) => [node.id, node]));
  const boxes = new Map<string, Box>();
  const nextRow: number[] = [];

  function place(key: string, lines: string[], kind: string, findInputs = (): Box[] => []): Box {
    const known = boxes.get(key);
    if (known) return known;
    // It is known before its inputs are, so that a cycle ends the walk.
    const box: Box = { lines, kind, inputs: [], column: 0, row: 0 };
    boxes.set(key, box);
    box.inputs = findInputs();
    box.column = Math.max(0, ...box.inputs.map((input) => input.column + 1));
    box.row = Math.max(nextRow[box.column] ?? 0, box.inputs[0]?.row ?? 0);
    nextRow[box.column] = box.row + 1;
    return box;
  }

  function visit(input: Input): Box {
    if ("prefix" in input) return place(JSON.stringify(input), linesOf(input), "range");
    const { id } = input;
    const node = derived.get(id);
    const kind = node?.stale ? "derived stale" : id.startsWith("@") ? "derived" : "doc";
    const isPastPage = !node && kind === "derived" && !isWhole;
    return place(`id ${id}`, isPastPage ? [id, "its inputs are not shown"] : [id], kind, () => {
      if (!node) return [];
      const shown = drawnInputs(node).map(visit);
      const rest = node.inputs.length - shown.length;
      return rest > 0
        ? [...shown, place(`rest ${id}`, [`and ${count(rest)} more`, "listed below"], "range")]
        : shown;
    });
  }

  for (const { id } of shown) visit({ id });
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
    svg("title", {}, box.lines.join(" ")),
    svg("rect", { x, y, width: WIDTH, height: HEIGHT, rx: 7 }),
    ...box.lines.map((line, at) =>
      svg("text", { x: x + 12, y: y + 30 + 14 * at - 7 * box.lines.length }, shorten(line, LABEL_LENGTH)),
    ),
  );
}

function listInputs({ id, inputs }: Derived) {
  const summary = h("span", {}, `All ${count(inputs.length)} inputs of `, code(id));
  return h(
    "div",
    { class: "note" },
    folded(summary, inputs.map((input) => linesOf(input).join(" ")).join("\n")),
  );
}

function drawGraph(shown: Derived[], nodes: Derived[], isWhole: boolean) {
  const boxes = layOut(shown, nodes, isWhole);
  const width = Math.max(...boxes.map((box) => corner(box).x)) + WIDTH + 1;
  const height = Math.max(...boxes.map((box) => corner(box).y)) + ROW_STEP;
  const edges = boxes.flatMap((box) => box.inputs.map((input) => edge(input, box)));
  const drawn = new Set(boxes.map((box) => box.lines[0]));
  const crowded = nodes.filter((node) => drawn.has(node.id) && drawnInputs(node).length < node.inputs.length);
  return group(
    h("div", { class: "scroll graph" }, svg("svg", { width, height }, ...edges, ...boxes.map(drawBox))),
    ...crowded.map(listInputs),
    note(
      "Arrows lead from what was read to the derived value. A dashed box is a listing; an amber one is stale.",
    ),
  );
}

function covers(input: Input, id: string): boolean {
  if ("id" in input || !id.startsWith(input.prefix) || (id.startsWith("@") && !input.prefix)) return false;
  const { above, below } = input;
  return (
    (above === null || sortable(id) > sortable(above)) && (below === null || sortable(id) < sortable(below))
  );
}

/** Tests whether a value has this text in its id, or depends on what has, however indirectly. That takes the whole graph. */
async function dependsOn(api: Api, path: string, search: string): Promise<(node: Derived) => boolean> {
  const [found, readers] = [new Set<string>(), new Map<string, Set<string>>()];
  for (let after: string | null = ""; after !== null; ) {
    const page: { nodes: Derived[]; next: string | null } = await api.get(
      `${path}?${new URLSearchParams({ limit: "1000", after })}`,
    );
    for (const { id, inputs } of page.nodes) {
      if (
        contains([id, ...inputs.flatMap(linesOf)].join("\n"), search) ||
        inputs.some((input) => covers(input, search))
      )
        found.add(id);
      for (const input of inputs)
        if ("id" in input) readers.set(input.id, (readers.get(input.id) ?? new Set<string>()).add(id));
    }
    after = page.next;
  }
  for (const id of found) for (const reader of readers.get(id) ?? []) found.add(reader);
  return ({ id }) => found.has(id);
}

export function dependencyGraph(api: Api, space: string) {
  const list = new ListPanel<Derived>(api, {
    title: "Dependency graph",
    path: `${space}/graph`,
    field: "nodes",
    size: MOST_DERIVED,
    readsAhead: true,
    finder: (search) => dependsOn(api, `${space}/graph`, search),
  });
  const follow = async () =>
    list.panel.show(await list.load(), (found) =>
      group(
        found.items.length === 0
          ? empty(list.nothing(found, "No derived values."))
          : drawGraph(found.items, found.read, found.hasReadAll),
        list.pager.draw(found.next),
      ),
    );
  return list.panel.repeat(api.signal, follow);
}
