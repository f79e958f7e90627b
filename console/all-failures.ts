// Retrying or dismissing all the failures that the list's search and filters have chosen.
import { Api, ApiError } from "./api.js";
import { button, count, h } from "./dom.js";
import { describe } from "./view.js";

type Step = { done: number; skipped: number; next: string | null };
type Verb = "Retry" | "Dismiss";
export type Filters = { program: string; code: string };

export type Chosen = {
  /** Of all that the list would show on any page, and the search that has found them. */
  ids(): Promise<{ ids: string[]; search: string }>;
  onFilter(filters: Filters): void;
  /** Gets the progress. */
  tell(text: string): void;
  /** The list may have changed. */
  onEnd(): void;
};

async function* inBulk(api: Api, space: string, verb: Verb, filters: Filters): AsyncGenerator<Step> {
  for (let after: string | null = ""; after !== null; ) {
    const query: URLSearchParams = new URLSearchParams({ ...filters, after });
    const step: Step = JSON.parse(await api.send("POST", `${space}/failures/${verb.toLowerCase()}?${query}`));
    after = step.next;
    yield step;
  }
}

/** The node knows nothing of a search. */
async function* oneByOne(api: Api, space: string, verb: Verb, ids: string[]): AsyncGenerator<Step> {
  for (const [place, id] of ids.entries()) {
    const [path, next] = [`${space}/failures/${encodeURIComponent(id)}`, ids[place + 1] ?? null];
    try {
      await (verb === "Retry" ? api.send("POST", `${path}/retry`) : api.send("DELETE", path));
      yield { done: 1, skipped: 0, next };
    } catch (error) {
      if (!(error instanceof ApiError) || error.isRetryable || error.code === "unauthorized") throw error;
      yield { done: 0, skipped: error.code === "not_found" ? 0 : 1, next };
    }
  }
}

function question(verb: Verb, total: number, search: string, { program, code }: Filters): string {
  const which = [
    total === 1 ? "1 failure" : `${count(total)} failures`,
    program && `of the program ${program}`,
    code && `with the code ${code}`,
    search ? `that the search for "${search}" finds?` : "and any that come before you confirm?",
  ];
  const warning = verb === "Retry" ? "They will run again." : "They will never run.";
  return `${verb} ${which.filter(Boolean).join(" ")} ${warning}`;
}

export function actionsOnAll(view: Api, space: string, { ids, onFilter, tell, onEnd }: Chosen) {
  const filter = (label: string) =>
    Object.assign(h("input", { "aria-label": label, placeholder: label, spellcheck: "false" }), {
      oninput: () => onFilter(filters()),
    });
  const [program, code] = [filter("Only this program"), filter("Only this code")];
  const filters = (): Filters => ({ program: program.value.trim(), code: code.value.trim() });

  async function act(verb: Verb, past: string) {
    bar.disabled = true;
    let [done, skipped] = [0, 0];
    const counts = () =>
      `${past}: ${count(done)}.${skipped ? ` Skipped, and still listed: ${count(skipped)}.` : ""}`;
    // Once it is confirmed, it goes on in any other view.
    const hasEnded = new AbortController();
    try {
      const [api, chosen] = [await new Api(view.token, hasEnded.signal).forPresentTenant(space), await ids()];
      if (!confirm(question(verb, chosen.ids.length, chosen.search, filters()))) return;
      addEventListener("beforeunload", (event) => event.preventDefault(), { signal: hasEnded.signal });
      tell(counts());
      const steps = chosen.search
        ? oneByOne(api, space, verb, chosen.ids)
        : inBulk(api, space, verb, filters());
      for await (const step of steps) {
        [done, skipped] = [done + step.done, skipped + step.skipped];
        tell(step.next === null ? counts() : `${counts()} Working…`);
      }
    } catch (error) {
      const text = done + skipped > 0 ? `${counts()} Then it stopped: ${describe(error)}` : describe(error);
      if (!view.signal.aborted) tell(text);
      else if (done + skipped > 0) alert(text);
    } finally {
      hasEnded.abort();
      bar.disabled = false;
    }
    onEnd();
  }

  const bar = h(
    "fieldset",
    { class: "on-all", "aria-label": "All failures" },
    program,
    code,
    button("Retry all", () => act("Retry", "Queued again")),
    button("Dismiss all", () => act("Dismiss", "Dismissed")),
  );
  return bar;
}
