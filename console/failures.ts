// Failed events and undeliverable effects, to retry or dismiss, and derived values that hold an error.
import { actionsOnAll } from "./all-failures.js";
import { type Api, ApiError, type Doc, type Problem } from "./api.js";
import { badge, button, code, count, empty, folded, group, h, muted, note, time } from "./dom.js";
import { type Cause, drawCause } from "./events.js";
import { json, written } from "./json.js";
import { byText, ListPanel } from "./pager.js";
import { describe, type View } from "./view.js";

type Failure = Record<"id" | "program" | "stream", string> & {
  target?: string;
  payload: unknown;
  attempt: number;
  failedAt: number;
  error: Problem;
  replied: boolean;
  cause: Cause;
};

const MOST_FAILURES = 100;

const drawError = ({ message, stack }: Problem) =>
  stack ? folded(code(message), stack) : group(code(message));

function drawFailure(
  { id, target, program, stream, payload, attempt, failedAt, error, cause }: Failure,
  actions: Node,
) {
  const address = h("b", {}, [target, program, stream].filter(Boolean).join("/"));
  const facts = [muted(`${id} · attempt ${attempt} ·`), time(failedAt)];
  return h(
    "article",
    { "data-id": id },
    h("header", {}, address, badge(error.code, "bad"), ...facts, actions),
    drawError(error),
    h("div", { class: "payload" }, muted("Payload"), json(payload)),
    drawCause(cause),
  );
}

function drawDerived({ id, error }: Doc) {
  const header = h("header", {}, h("b", {}, id), error && badge(error.code, "bad"), muted("a derived value"));
  return h("article", {}, header, error && drawError(error));
}

type BrokenIndex = { program: string; index: string; document: string; error?: string };
type Status = { derivedErrors: number; brokenIndexes: BrokenIndex[] };

function drawIndex({ program, index, document, error }: BrokenIndex) {
  const header = h(
    "header",
    {},
    h("b", {}, `${program}/${index}`),
    badge("broken", "bad"),
    muted("an index"),
  );
  return h(
    "article",
    {},
    header,
    note(`It cannot be read, as it has failed on the document ${document}.`),
    error && group(code(error)),
  );
}

/** The broken indexes, and the derived values that hold an error: how many, and the first if the token may read those. */
async function failingValues(api: Api, space: string) {
  const { derivedErrors: total, brokenIndexes } = await api.get<Status>(space);
  const found: Doc[] = [];
  try {
    for (let after: string | null = ""; after !== null && found.length < Math.min(total, MOST_FAILURES); ) {
      const query = new URLSearchParams({ prefix: "@", after, limit: "1000" });
      const page: { docs: Doc[]; next: string | null } = await api.get(`${space}/docs?${query}`);
      found.push(...page.docs.filter((doc) => doc.error));
      after = page.next;
    }
  } catch (error) {
    // Failed events are shown also while derived values cannot be read.
    if (!(error instanceof ApiError)) throw error;
  }
  return { total, found: found.slice(0, MOST_FAILURES), brokenIndexes };
}

export const failures: View = (api, space) => {
  const outcome = h("span", { class: "muted outcome", role: "status" });
  const textOf = ({ id, target, program, stream, payload, error, cause }: Failure) =>
    [
      id,
      [target, program, stream].join("/"),
      error.code,
      error.message,
      written(payload),
      Object.values(cause),
    ].join("\n");
  const list = new ListPanel(
    api,
    {
      title: "Failures",
      path: `${space}/failures`,
      field: "failures",
      size: MOST_FAILURES,
      finder: byText(textOf),
    },
    outcome,
  );
  const { panel } = list;
  const onAll = actionsOnAll(api, space, {
    ids: () => list.all(({ id }) => id).then(({ parts, search }) => ({ ids: parts, search })),
    onFilter({ program, code }) {
      const passes = (it: Failure) =>
        (!program || it.program === program) && (!code || it.error.code === code);
      list.filter(program || code ? passes : undefined);
    },
    tell: (text) => outcome.replaceChildren(muted(text)),
    onEnd: () => list.pager.restart(),
  });
  panel.element.firstChild?.after(onAll);

  function actions({ id, program, replied }: Failure) {
    const path = `${space}/failures/${encodeURIComponent(id)}`;
    const act = async (method: string, path: string, done: string) => {
      buttons.disabled = true;
      try {
        await (await api.forPresentTenant(space)).send(method, path);
        outcome.textContent = `${done} ${id}.`;
      } catch (error) {
        outcome.textContent = describe(error);
        buttons.disabled = false;
      }
      panel.refresh();
    };
    const dismiss = () => confirm(`Dismiss ${id}? It will never run.`) && act("DELETE", path, "Dismissed");
    const retry = () => act("POST", `${path}/retry`, "Queued again:");
    const final = replied ? "its sender was told" : program === "_lost" && "nothing is left to send";
    const again = final ? muted(`Final: ${final}`) : button("Retry", retry);
    const buttons = h("fieldset", {}, again, button("Dismiss", dismiss));
    return buttons;
  }

  const draw = ([page, { total, found, brokenIndexes }]: Awaited<ReturnType<typeof load>>) =>
    group(
      page.items.length + total + brokenIndexes.length === 0 && empty(list.nothing(page, "No failures.")),
      ...page.items.map((failure) => drawFailure(failure, actions(failure))),
      list.pager.draw(page.next),
      ...brokenIndexes.map(drawIndex),
      ...found.map(drawDerived),
      total > found.length && note(`Derived values that hold an error: ${count(total)}.`),
    );
  const load = () => Promise.all([list.load(), failingValues(api, space)]);
  const follow = async () => panel.showUnlessInUse(await load(), draw);
  return [panel.repeat(api.signal, follow)];
};
