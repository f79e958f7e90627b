// The documents and derived values under a prefix, as they change.
import { type Api, ApiError, type Doc } from "./api.js";
import { badge, code, count, form, group, h, muted, note, row, table } from "./dom.js";
import { json } from "./json.js";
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
  const element = row(code(id), content, muted(String(version)));
  element.classList.toggle("fresh", isFresh);
  setTimeout(() => element.classList.remove("fresh"), FRESH_MS);
  return element;
}

const firstOf = (docs: Iterable<Doc>) => [...docs].sort((a, b) => (a.id < b.id ? -1 : 1)).slice(0, MOST_ROWS);

function follow(api: Api, space: string, name: string, prefix: string, panel: Panel) {
  const rows = new Rows();
  let shown: Doc[] | undefined;
  const show = (docs: Doc[], remark: string) => {
    shown = docs;
    panel.show({ docs, remark }, () => group(rows.draw(docs), note(remark)));
  };

  const state = new Map<string, Doc>();
  let nextDraw: ReturnType<typeof setTimeout> | undefined;
  const draw = () => {
    // A browser drops the click on a row that is moved while it is pressed.
    nextDraw = panel.element.matches(":active") ? setTimeout(draw, DRAW_PAUSE_MS) : undefined;
    if (nextDraw !== undefined) return;
    const first = firstOf(state.values());
    show(first, `Live. Showing ${first.length} of ${count(state.size)}.`);
  };
  const apply = ({ reset, docs }: Update) => {
    if (reset) state.clear();
    for (const doc of docs) "value" in doc || doc.error ? state.set(doc.id, doc) : state.delete(doc.id);
    nextDraw ??= setTimeout(draw, reset ? 0 : DRAW_PAUSE_MS);
  };

  const prefixes = prefix ? [prefix] : ["", "@"];
  const list = async (prefix: string) => {
    const query = new URLSearchParams({ prefix, limit: `${MOST_ROWS}` });
    return (await api.get<{ docs: Doc[] }>(`${space}/docs?${query}`)).docs;
  };
  const poll = async (why: string, advice: string) => {
    const docs = firstOf((await Promise.all(prefixes.map(list))).flat());
    show(docs, `${why}, so the first ${docs.length} are polled. ${advice}`);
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
  const start = () => {
    leaving.abort();
    leaving = new AbortController();
    panel.clear();
    follow(api.until(leaving.signal), space, name, input.value, panel);
  };
  const panel = new Panel("Documents", form(start, input));
  start();
  return [panel.element];
};
