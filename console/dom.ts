// Elements. A string always becomes a text node, so users' text cannot turn into markup.

export type Child = Node | string | false | undefined;
type Attributes = Record<string, string | number>;

const spelt = (text: string): string =>
  text.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);

/** These would reorder the text around them unseen, so they are spelt out. */
const visible = (text: string): string => text.replace(/\p{Bidi_Control}/gu, spelt);

function fill<Made extends Element>(element: Made, attributes: Attributes, children: Child[]): Made {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) if (child) element.append(typeof child === "string" ? visible(child) : child);
  return element;
}

export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Attributes = {},
  ...children: Child[]
) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: keyof SVGElementTagNameMap, attributes: Attributes = {}, ...children: Child[]) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const code = (text: Child) => h("code", {}, text);
export const muted = (text: string) => h("span", { class: "muted" }, text);
/** An id. What leaves no mark of its own is spelt out, in another colour, so that no two ids look the same for it. */
export const exactly = (id: string) =>
  h(
    "code",
    {},
    ...id
      .split(/((?! )[\p{C}\p{Z}\p{DI}]|(?<!\S) | (?!\S))/u)
      .map((part, at) => (at % 2 ? muted(spelt(part)) : part)),
  );
export const empty = (text: string) => h("p", { class: "empty" }, text);
export const note = (text: string) => h("p", { class: "note" }, text);
export const group = (...children: Child[]) => h("div", {}, ...children);
export const count = (value: number) => value.toLocaleString("en");
export const clock = (unixMs: number) => new Date(unixMs).toLocaleTimeString("sv");
export const time = (unixMs: number) => muted(new Date(unixMs).toLocaleString("sv"));

export function badge(text: string, tone: "good" | "warn" | "bad" | "plain" = "plain") {
  return h("span", { class: `badge ${tone}` }, text);
}

/** The second click of a double click does nothing, since it may land on a button that has just moved there. */
export function button(label: string, act: () => void) {
  const onclick = (event: MouseEvent) => void (event.detail <= 1 && act());
  return Object.assign(h("button", { type: "button" }, label), { onclick });
}

export function form(submit: () => void, ...children: Child[]) {
  const element = h("form", {}, ...children);
  element.onsubmit = (event) => {
    event.preventDefault();
    submit();
  };
  return element;
}

export function duration(ms: number): string {
  if (ms < 1000) return `${Number(ms.toPrecision(3))} ms`;
  return ms < 120_000 ? `${Number((ms / 1000).toPrecision(3))} s` : `${count(Math.round(ms / 60_000))} min`;
}

const UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

export function size(bytes: number): string {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), UNITS.length - 1);
  return `${Number((bytes / 1024 ** power).toFixed(1))} ${UNITS[power]}`;
}

export function choice(label: string, options: string[], onchange: () => void) {
  const items = options.map((option) => h("option", {}, option));
  return Object.assign(h("select", { "aria-label": label }, ...items), { onchange });
}

export function shorten(text: string, length: number): string {
  return text.length > length ? `${text.slice(0, length - 1)}…` : text;
}

export function folded(summary: Child, text: Child) {
  return h("details", {}, h("summary", {}, summary), h("pre", {}, text));
}

export function figures(values: Record<string, Child>) {
  const entries = Object.entries(values);
  const items = entries.map(([label, value]) => group(h("dt", {}, label), h("dd", {}, value)));
  return h("dl", { class: "figures" }, ...items);
}

export const row = (...cells: Child[]) => h("tr", {}, ...cells.map((cell) => h("td", {}, cell)));

export function table(headings: string[], rows: Node[], otherwise: string) {
  if (rows.length === 0) return empty(otherwise);
  const head = h("tr", {}, ...headings.map((heading) => h("th", {}, heading)));
  return h("div", { class: "scroll" }, h("table", {}, h("thead", {}, head), h("tbody", {}, ...rows)));
}
