// A redraw takes the focus from all that it replaces or moves, closes folds, and scrolls tables back.

/** No buttons: the focus must never land on one that acts on something else. */
const FOCUSABLE = "a, summary, pre, .scroll";

/** A row or an article is known by its `data-id`, or else by its first text. */
function nameOf(element: Element) {
  const item = element.closest("tr, article");
  return (
    item &&
    (item.getAttribute("data-id") ??
      document.createTreeWalker(item, NodeFilter.SHOW_TEXT).nextNode()?.nodeValue)
  );
}

/** Returns a function that gives the focus to what stands for the focused element after a redraw. */
function rememberFocus(area: Element): () => void {
  const focused = document.activeElement;
  if (!focused?.matches(FOCUSABLE) || !area.contains(focused)) return () => {};
  const name = nameOf(focused);
  const alike = () =>
    [...area.querySelectorAll<HTMLElement>(FOCUSABLE)].filter(
      (element) => element.tagName === focused.tagName && nameOf(element) === name,
    );
  const place = alike().indexOf(focused as HTMLElement);
  const { scrollTop } = focused;
  return () => {
    const heir = alike()[place];
    if (!heir) return;
    heir.focus({ preventScroll: true });
    heir.scrollTop = scrollTop;
  };
}

const foldName = (fold: Element) =>
  `${nameOf(fold)} ${fold.parentElement?.className} ${fold.closest("tr, article") ? "" : fold.querySelector("summary code")?.textContent}`;

/** `draw` may move elements out of `area`, so it is called only once their state is noted. */
export function redraw(area: Element, draw: () => Node): void {
  const restoreFocus = rememberFocus(area);
  const scrolled = [...area.querySelectorAll(".scroll")].map((element) => element.scrollLeft);
  const opened = new Set([...area.querySelectorAll("details[open]")].map(foldName));
  area.replaceChildren(draw());
  for (const fold of area.querySelectorAll("details")) fold.open = opened.has(foldName(fold));
  for (const [place, element] of area.querySelectorAll(".scroll").entries()) {
    if (scrolled[place]) element.scrollLeft = scrolled[place];
  }
  restoreFocus();
}
