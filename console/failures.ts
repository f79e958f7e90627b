// Failed events and undeliverable effects, to retry or dismiss.
import type { Problem } from "./api.js";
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

  function actions({ id, replied }: Failure) {
    const path = `${space}/failures/${encodeURIComponent(id)}`;
    const act = async (method: string, path: string, done: string) => {
      buttons.disabled = true;
      outcome.textContent = await api.send(method, path).then(() => `${done} ${id}.`, describe);
      buttons.disabled = false;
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
  return [panel.repeat(api.signal, async () => panel.show(await api.get<Page>(path), draw))];
};
