// Paging and searching a list.
import type { Api } from "./api.js";
import { button, form, h, muted } from "./dom.js";
import { Panel } from "./view.js";

/** A search reads at most this many of the API's pages for one of its own, and "Next" goes on from there. */
const PAGES_SEARCHED = 5;
const LARGE_PAGE = 1000;

export function searchBox(label: string, placeholder: string, choose: (text: string) => void, value = "") {
  const input = h("input", {
    "aria-label": label,
    placeholder: `${placeholder}, then Enter`,
    spellcheck: "false",
    value,
  });
  return form(() => choose(input.value.trim()), input);
}

export const contains = (text: string, wanted: string) => text.toLowerCase().includes(wanted.toLowerCase());

/** The way from a list's first page to the one that is shown. */
export class Pager<Place> {
  #way: Place[] = [];

  constructor(private readonly onTurn: () => void) {}

  /** Where the page begins, unless it is the first. */
  get place(): Place | undefined {
    return this.#way.at(-1);
  }

  restart(): void {
    this.#turn([]);
  }

  #turn(way: Place[]): void {
    this.#way = way;
    this.onTurn();
  }

  /** Nothing for a list of one page. */
  draw(next: Place | undefined) {
    const way = this.#way;
    if (way.length === 0 && next === undefined) return undefined;
    const back = button("Previous", () => this.#turn(way.slice(0, -1)));
    const forth = button("Next", () => next !== undefined && this.#turn([...way, next]));
    [back.disabled, forth.disabled] = [way.length === 0, next === undefined];
    return h("div", { class: "pager" }, back, muted(`Page ${way.length + 1}`), forth);
  }
}

/** One of the API's pages, and how many of its matches earlier pages have shown. */
type Place = { after: string; skip: number };

type Test<Item> = (item: Item) => boolean;

export const byText =
  <Item>(textOf: (item: Item) => string) =>
  (search: string): Test<Item> =>
  (item) =>
    contains(textOf(item), search);

export type List<Item> = {
  title: string;
  path: string;
  /** Of the API's answer. */
  field: string;
  size: number;
  /** Whether it needs the items around those of its page too. */
  readsAhead?: boolean;
  /** Gives the test for the items that a search finds. */
  finder(search: string): Test<Item> | Promise<Test<Item>>;
};

export type Found<Item> = { items: Item[]; read: Item[]; hasReadAll: boolean; next?: Place; search: string };

/** A panel for a list that the API gives in pages. */
export class ListPanel<Item> {
  readonly panel: Panel;
  readonly pager = new Pager<Place>(() => this.panel.restart());
  #search = "";
  #filter: Test<Item> | undefined;

  constructor(
    private readonly api: Api,
    private readonly list: List<Item>,
    ...tools: Node[]
  ) {
    const box = searchBox(`Search ${list.title.toLowerCase()}`, "Search", (text) => {
      this.#search = text;
      this.pager.restart();
    });
    this.panel = new Panel(list.title, ...tools, box);
  }

  /** Leaves out other items, as a search does. */
  filter(test: Test<Item> | undefined): void {
    this.#filter = test;
    this.pager.restart();
  }

  /** `undefined` if all items are listed. */
  async #test(): Promise<Test<Item> | undefined> {
    const [filter, isFound] = [this.#filter, this.#search && (await this.list.finder(this.#search))];
    return isFound ? (item) => isFound(item) && (filter?.(item) ?? true) : filter;
  }

  async #page(after: string, limit: number): Promise<{ read: Item[]; next: string | null }> {
    const query = new URLSearchParams({ limit: `${limit}`, after });
    const page = await this.api.get<Record<string, unknown>>(`${this.list.path}?${query}`);
    return { read: page[this.list.field] as Item[], next: page.next === null ? null : `${page.next}` };
  }

  /** Something of each item on all of its pages. */
  async all<Part>(partOf: (item: Item) => Part): Promise<{ parts: Part[]; search: string }> {
    const [search, isFound, parts] = [this.#search, await this.#test(), [] as Part[]];
    for (let after: string | null = ""; after !== null; ) {
      const { read, next }: { read: Item[]; next: string | null } = await this.#page(after, LARGE_PAGE);
      parts.push(...(isFound ? read.filter(isFound) : read).map(partOf));
      after = next;
    }
    return { parts, search };
  }

  async load(): Promise<Found<Item>> {
    const { size, readsAhead } = this.list;
    const [search, first] = [this.#search, this.pager.place ?? { after: "", skip: 0 }];
    const isFound = await this.#test();
    const limit = isFound || readsAhead ? LARGE_PAGE : size;
    const found: Found<Item> = { items: [], read: [], hasReadAll: false, next: first, search };
    for (
      let pages = isFound ? PAGES_SEARCHED : 1;
      pages > 0 && found.next && found.items.length < size;
      pages--
    ) {
      const { after, skip }: Place = found.next;
      const { read, next } = await this.#page(after, limit);
      const matches = isFound ? read.filter(isFound) : read;
      const end: number = skip + size - found.items.length;
      found.items.push(...matches.slice(skip, end));
      if (readsAhead) found.read.push(...read);
      found.hasReadAll = first.after === "" && next === null;
      if (matches.length > end) found.next = { after, skip: end };
      else found.next = next === null ? undefined : { after: next, skip: 0 };
    }
    return found;
  }

  /** What to say in place of an empty page. */
  nothing({ search, next }: Found<Item>, otherwise: string): string {
    if (next) return "No match so far. The next page searches on.";
    if (this.pager.place) return "No more.";
    return search || this.#filter ? "No match." : otherwise;
  }
}
