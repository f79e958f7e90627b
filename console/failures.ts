// Failed events and undeliverable effects, to retry or dismiss.
import { type Problem, pause } from "./api.js";
import { badge, button, code, empty, folded, group, h, json, muted, note, time } from "./dom.js";
import { describe, Panel, type View } from "./view.js";

type Failure = Record<"id" | "program" | "stream", string> & {
  target?: string;
  payload: unknown;
  attempt: number;
  failedAt: number;
  error: Problem;
  replied: boolean;
};
type Page = { failures: Failure[]; next: number | null };

const MOST_FAILURES = 100;
/** After a click the list stands still for this long, so that a second one cannot hit another failure. */
const STILL_MS = 1500;

function drawFailure(
  { id, target, program, stream, payload, attempt, failedAt, error }: Failure,
  actions: Node,
) {
  const address = h("b", {}, [target, program, stream].filter(Boolean).join("/"));
  const facts = [muted(`${id} · attempt ${attempt} ·`), time(failedAt)];
  return h(
    "article",
    {},
    h("header", {}, address, badge(error.code, "bad"), ...facts, actions),
    error.stack ? folded(code(error.message), error.stack) : group(code(error.message)),
    h("div", { class: "payload" }, muted("Payload"), json(payload)),
  );
}

export const failures: View = (api, space) => {
  const outcome = h("span", { class: "muted", role: "status" });
  const panel = new Panel("Failures", outcome);
  let stillUntil = 0;

  function actions({ id, replied }: Failure) {
    const path = `${space}/failures/${encodeURIComponent(id)}`;
    const act = async (method: string, path: string, done: string) => {
      buttons.disabled = true;
      stillUntil = performance.now() + STILL_MS;
      try {
        await api.send(method, path);
        outcome.textContent = `${done} ${id}.`;
      } catch (error) {
        outcome.textContent = describe(error);
        buttons.disabled = false;
      }
      panel.refresh();
    };
    const dismiss = () => confirm(`Dismiss ${id}? It will never run.`) && act("DELETE", path, "Dismissed");
    const retry = () => act("POST", `${path}/retry`, "Queued again:");
    const again = replied ? muted("Final: its sender was told") : button("Retry", retry);
    const buttons = h("fieldset", {}, again, button("Dismiss", dismiss));
    return buttons;
  }

  const draw = ({ failures, next }: Page) =>
    group(
      failures.length === 0 && empty("No failures."),
      ...failures.map((failure) => drawFailure(failure, actions(failure))),
      next !== null && note(`The oldest ${failures.length} are shown.`),
    );
  const path = `${space}/failures?limit=${MOST_FAILURES}`;
  const follow = async () => {
    const page = await api.get<Page>(path);
    if (performance.now() >= stillUntil) return panel.show(page, draw);
    await pause(stillUntil - performance.now());
    panel.refresh();
  };
  return [panel.repeat(api.signal, follow)];
};
