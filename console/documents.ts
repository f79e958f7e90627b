// The documents and derived values under a prefix, as they change.
import { type Api, ApiError, type Doc } from "./api.js";
import { badge, count, exactly, form, group, h, muted, note, row, table } from "./dom.js";
import { json } from "./json.js";
import { Pager } from "./pager.js";
import { Panel, type View } from "./view.js";
import { NeverOpened, type Update, watch } from "./watch.js";

const MOST_ROWS = 200;
const FRESH_MS = 1500;
/** A browser queues a socket's messages, so a page that drew each would fall behind. */
const DRAW_PAUSE_MS = 100;

/** Keeps the row of a document that has not changed, and lights up those that have. */
class Rows {
  #rows: Map<string, HTMLElement> | undefined;

  draw(docs: Doc[]) {
    const earlier = this.#rows;
    this.#rows = new Map();
    for (const doc of docs) {
      const key = `${doc.version} ${doc.id}`;
      this.#rows.set(key, earlier?.get(key) ?? docRow(doc, earlier !== undefined));
    }
    return table(["Id", "Value", "Version"], [...this.#rows.values()], "No documents.");
  }
}

function docRow({ id, version, value, error }: Doc, isFresh: boolean) {
  const content = error ? group(badge(error.code, "bad"), ` ${error.message}`) : json(value);
  const element = row(exactly(id), content, muted(String(version)));
  element.classList.toggle("fresh", isFresh);
  setTimeout(() => element.classList.remove("fresh"), FRESH_MS);
  return element;
}

/** In the API's order, which is that of code points. In UTF-16, surrogates come before some smaller ones. */
export const sortable = (id: string) => id.replace(/[\u{10000}-\u{10ffff}]/gu, "\uffff\uffff$&");

/** One more than a page, if there are more. */
function firstOf(docs: Iterable<Doc>, after: string) {
  const start = sortable(after);
  const later = [...docs].map((doc) => ({ doc, key: sortable(doc.id) })).filter(({ key }) => key > start);
  return later
    .sort((a, b) => (a.key < b.key ? -1 : 1))
    .slice(0, MOST_ROWS + 1)
    .map(({ doc }) => doc);
}

function follow(api: Api, space: string, name: string, prefix: string, panel: Panel, pager: Pager<string>) {
  const after = pager.place ?? "";
  const rows = new Rows();
  let shown: Doc[] | undefined;
  const show = (docs: Doc[], remark: string, cutAt?: string) => {
    shown = docs;
    const page = docs.slice(0, MOST_ROWS);
    const next = docs.length > MOST_ROWS ? page.at(-1)?.id : cutAt;
    panel.show({ page, next, remark }, () => group(rows.draw(page), pager.draw(next), note(remark)));
  };

  const state = new Map<string, Doc>();
  let nextDraw: ReturnType<typeof setTimeout> | undefined;
  const draw = () => {
    // A browser drops the click on a row that is moved while it is pressed.
    nextDraw = panel.element.matches(":active") ? setTimeout(draw, DRAW_PAUSE_MS) : undefined;
    if (nextDraw !== undefined) return;
    const first = firstOf(state.values(), after);
    show(first, `Live. Showing ${Math.min(first.length, MOST_ROWS)} of ${count(state.size)}.`);
  };
  const apply = ({ reset, docs }: Update) => {
    if (reset) state.clear();
    for (const doc of docs) "value" in doc || doc.error ? state.set(doc.id, doc) : state.delete(doc.id);
    nextDraw ??= setTimeout(draw, reset ? 0 : DRAW_PAUSE_MS);
  };

  const prefixes = prefix ? [prefix] : ["", "@"];
  const list = async (prefix: string) => {
    const query = new URLSearchParams({ prefix, after, limit: `${MOST_ROWS + 1}` });
    return api.get<{ docs: Doc[]; next: string | null }>(`${space}/docs?${query}`);
  };
  const poll = async (why: string, advice: string) => {
    const pages = await Promise.all(prefixes.map(list));
    const docs = firstOf(
      pages.flatMap((page) => page.docs),
      after,
    );
    // Large values end a page of the API early.
    const cut = docs.find(({ id }) => pages.some((page) => page.next === id));
    if (cut) docs.length = docs.indexOf(cut) + 1;
    const which = `${after ? "these" : "the first"} ${Math.min(docs.length, MOST_ROWS)}`;
    show(docs, `${why}, so ${which} are polled. ${advice}`, cut?.id);
  };
  const watchOrPoll = () =>
    watch(api, { space: name, prefixes }, apply).catch((error) => {
      // It would call an ended watch live.
      clearTimeout(nextDraw);
      nextDraw = undefined;
      if (!(error instanceof NeverOpened)) throw error;
      return poll("No WebSocket reaches the node", "A proxy must pass them for a live view.");
    });
  let canWatch = true;
  panel.repeat(api.signal, async () => {
    try {
      if (canWatch) return await watchOrPoll();
    } catch (error) {
      if (shown && !api.signal.aborted) show(shown, "Not current. This is what was last known.");
      if (!(error instanceof ApiError && error.code === "limit_exceeded")) throw error;
      canWatch = false;
    }
    await poll("Too much to watch", "Give a longer prefix.");
  });
}

export const documents: View = (api, space, name) => {
  const input = h("input", {
    "aria-label": "Prefix",
    placeholder: "Prefix, then Enter",
    spellcheck: "false",
  });
  let leaving = new AbortController();
  let prefix = "";
  const pager: Pager<string> = new Pager(() => {
    leaving.abort();
    leaving = new AbortController();
    panel.clear();
    follow(api.until(leaving.signal), space, name, prefix, panel, pager);
  });
  const start = () => {
    prefix = input.value;
    pager.restart();
  };
  const panel = new Panel("Documents", form(start, input));
  start();
  return [panel.element];
};
