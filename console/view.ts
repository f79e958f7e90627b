// What every view is made of: panels that keep themselves current, and say so when they cannot.
import { type Api, ApiError, pause } from "./api.js";
import { type Child, empty, h } from "./dom.js";
import { redraw } from "./focus.js";

/** `space` is the path of the chosen space in the API. */
export type View = (api: Api, space: string, name: string) => Node[];

const POLL_MS = 2000;

export class Panel {
  readonly element: HTMLElement;
  readonly #problem = h("p", { class: "problem", role: "alert" });
  readonly #body = h("div", { class: "body" }, empty("Loading…"));
  readonly #pause = h("span", { class: "muted", role: "status" });
  #shown: string | undefined;
  #wake = () => {};
  /** The work under way is for a page or a search that has been left. */
  #isOutdated = false;

  constructor(title: string, ...tools: Child[]) {
    const header = h("header", {}, h("h2", {}, title), this.#pause, ...tools);
    // The problem comes last, so that it moves no row.
    this.element = h("section", { "aria-label": title }, header, this.#body, this.#problem);
  }

  /** Redraws only if the data differs, so that selected text and opened details stay. */
  show<Data>(data: Data, draw: (data: Data) => Node): void {
    if (this.#isOutdated) return;
    const text = JSON.stringify(data);
    if (text !== this.#shown) redraw(this.#body, () => draw(data));
    this.#shown = text;
    this.#problem.textContent = "";
  }

  /** For a list with links or buttons, whose rows must not change places before a click. */
  showUnlessInUse<Data>(data: Data, draw: (data: Data) => Node): void {
    // On a touch screen, whatever was last tapped stays hovered.
    const hover = matchMedia("(hover: hover)").matches ? ":hover, " : "";
    const isInUse = this.#body.querySelector(`:is(tr, article):is(${hover}:has(:focus-visible))`) !== null;
    this.#pause.textContent = isInUse ? "Paused while you are in the list" : "";
    this.#problem.textContent = "";
    if (!isInUse) this.show(data, draw);
  }

  /** What is shown answers another question than the one that is now asked. */
  clear(): void {
    this.#body.replaceChildren(empty("Loading…"));
    this.#shown = undefined;
    this.#problem.textContent = "";
  }

  /** Asks such another question at once. */
  restart(): void {
    this.#isOutdated = true;
    this.clear();
    this.refresh();
  }

  /** Does `work` again after each pause, until the view is left or the token is refused. */
  repeat(signal: AbortSignal, work: () => Promise<void>, pauseMs = POLL_MS): HTMLElement {
    const loop = async () => {
      while (!signal.aborted) {
        const woken = new Promise<void>((resolve) => {
          this.#wake = resolve;
        });
        this.#isOutdated = false;
        try {
          await work();
        } catch (error) {
          if (signal.aborted) return;
          this.#problem.textContent = describe(error);
          const code = error instanceof ApiError ? error.code : "";
          // What it last had may be of a space that has been deleted.
          if (["unauthorized", "not_found"].includes(code))
            [this.#shown, this.#pause.textContent] = [undefined, ""];
          if (this.#shown === undefined) this.#body.replaceChildren();
          if (["unauthorized", "forbidden"].includes(code)) return;
        }
        await Promise.race([woken, pause(pauseMs)]);
      }
    };
    void loop();
    return this.element;
  }

  /** Cuts the pause short. */
  refresh(): void {
    this.#wake();
  }
}

/** Calls `onChange` once the space's name has another tenant. A user's token is refused by then. */
export async function followTenant(api: Api, space: string, onChange: () => void): Promise<void> {
  for (let first: number | undefined; !api.signal.aborted; await pause(POLL_MS)) {
    const { tenant } = await api.get<{ tenant?: number }>(space).catch(() => ({ tenant: first }));
    first ??= tenant;
    if (JSON.stringify(tenant) !== JSON.stringify(first)) return onChange();
  }
}

export function describe(error: unknown): string {
  if (error instanceof ApiError) return `${error.message} (${error.code})`;
  if (error instanceof DOMException && error.name === "TimeoutError")
    return "No answer from the node in time.";
  return `No answer from the node: ${error instanceof Error ? error.message : error}`;
}

export function polled<Data>(api: Api, title: string, path: string, draw: (data: Data) => Node) {
  const panel = new Panel(title);
  return panel.repeat(api.signal, async () => panel.show(await api.get<Data>(path), draw));
}
