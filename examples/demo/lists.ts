// Lists whose rows keep their places while the pointer is on any, so that a click hits the row that it was meant for.

type Rows = Map<string, HTMLElement>;

const LOOK_MS = 100;

const lists = new Map<HTMLElement, { shown: Rows; newest: Rows }>();
let awaitingLeave: ReturnType<typeof setInterval> | undefined;

export function showRows(list: HTMLElement, newest: Rows): void {
  const shown: Rows = lists.get(list)?.shown ?? new Map();
  lists.set(list, { shown, newest });
  if (!isPointedAt()) return void redraw(list, newest);
  updateInPlace(list, shown, newest);
  // No `mouseleave` may come for a row that has been replaced under the pointer.
  awaitingLeave ??= setInterval(redrawOnceLeft, LOOK_MS);
}

/** A list that grows moves those below it, so all stand still together. */
const isPointedAt = (): boolean => [...lists.keys()].some((list) => list.matches(":hover"));

function redrawOnceLeft(): void {
  if (isPointedAt()) return;
  clearInterval(awaitingLeave);
  awaitingLeave = undefined;
  for (const [list, { newest }] of lists) redraw(list, newest);
}

function updateInPlace(list: HTMLElement, shown: Rows, newest: Rows): void {
  list.classList.toggle("paused", [...shown.keys()].join() !== [...newest.keys()].join());
  for (const [id, row] of shown) {
    const next = newest.get(id);
    if (!next || next.innerHTML === row.innerHTML) continue;
    Object.assign(next.style, { boxSizing: "border-box", height: `${row.getBoundingClientRect().height}px` });
    row.replaceWith(next);
    shown.set(id, next);
  }
}

function redraw(list: HTMLElement, newest: Rows): void {
  for (const row of newest.values()) row.removeAttribute("style");
  list.classList.remove("paused");
  list.replaceChildren(...newest.values());
  lists.set(list, { shown: new Map(newest), newest });
}
