// Retrying or dismissing all of a space's failures, or those of one program or code.
import type { Api } from "./api.js";
import { button, count, h } from "./dom.js";
import { describe } from "./view.js";

type Step = { done: number; skipped: number; next: string | null };

/** `tell` gets the progress, and `onEnd` is called once the list may have changed. */
export function actionsOnAll(api: Api, space: string, tell: (text: string) => void, onEnd: () => void) {
  const filter = (label: string) =>
    h("input", { "aria-label": label, placeholder: label, spellcheck: "false" });
  const filters = [filter("Only this program"), filter("Only this code")];

  async function act(verb: "Retry" | "Dismiss", past: string, warning: string) {
    const [program = "", code = ""] = filters.map((input) => input.value.trim());
    const which = `all failures${program && ` of the program ${program}`}${code && ` with the code ${code}`}`;
    if (!confirm(`${verb} ${which}, also those that are not shown? ${warning}`)) return;
    bar.disabled = true;
    let [done, skipped] = [0, 0];
    const counts = () =>
      `${past}: ${count(done)}.${skipped ? ` Skipped, and still listed: ${count(skipped)}.` : ""}`;
    try {
      const tenants = await api.forPresentTenant(space);
      for (let after: string | null = ""; after !== null; ) {
        const path: string = `${space}/failures/${verb.toLowerCase()}?${new URLSearchParams({ program, code, after })}`;
        const step: Step = JSON.parse(await tenants.send("POST", path));
        [done, skipped, after] = [done + step.done, skipped + step.skipped, step.next];
        tell(after === null ? counts() : `${counts()} Working…`);
      }
    } catch (error) {
      tell(done + skipped > 0 ? `${counts()} Then it stopped: ${describe(error)}` : describe(error));
    }
    bar.disabled = false;
    onEnd();
  }

  const bar = h(
    "fieldset",
    { class: "on-all", "aria-label": "All failures" },
    ...filters,
    button("Retry all", () => act("Retry", "Queued again", "They will run again.")),
    button("Dismiss all", () => act("Dismiss", "Dismissed", "They will never run.")),
  );
  return bar;
}
