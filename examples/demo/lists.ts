// Lists whose rows keep their places while the pointer is on any, so that a click hits the row that it was meant for.

type Rows = Map<string, HTMLElement>;

const lists = new Map<HTMLElement, { shown: Rows; newest: Rows }>();

export function showRows(list: HTMLElement, newest: Rows): void {
  const shown: Rows = lists.get(list)?.shown ?? new Map();
  lists.set(list, { shown, newest });
  list.onmouseleave = () => {
    for (const [other, { newest }] of lists) redraw(other, newest);
  };
  // A list that grows moves those below it, so all stand still together.
  if ([...lists.keys()].some((other) => other.matches(":hover"))) updateInPlace(list, shown, newest);
  else redraw(list, newest);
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
