// One event, the chain of events that has led to it, and what has followed.
import { address } from "./address.js";
import { type Api, ApiError, isEventId, type Problem } from "./api.js";
import { badge, type Child, code, empty, group, h, muted, note } from "./dom.js";
import { json } from "./json.js";
import { searchBox } from "./pager.js";
import { trace } from "./trace.js";
import { Panel, type View } from "./view.js";

export type Cause = { parent?: string; root: string; user?: string; traceparent?: string };
type Link = { id: string; status: keyof typeof TONES; result?: unknown; error?: Problem; cause?: Cause };

const TONES = { accepted: "warn", done: "good", failed: "bad", "not shown": "plain" } as const;
const LONGEST_CHAIN = 20;

/** An id ends with the space that has the event, and a number. */
const spaceOf = (id: string) => id.split("~").at(-2) ?? "";

export const linkTo = (id: string) =>
  h("a", { href: address("Causes", spaceOf(id), { event: id }) }, code(id));

/** Nothing for an event of which no cause is known. */
export function drawCause({ parent, root, user, traceparent }: Cause) {
  const facts: [string, Child][] = [
    ["Caused by", parent && linkTo(parent)],
    ["Began with", parent && root !== parent && linkTo(root)],
    ["User", user && code(user)],
    ["Trace", traceparent && code(traceparent)],
  ];
  const known = facts
    .filter(([, fact]) => fact)
    .map(([label, fact]) => h("span", {}, muted(label), " ", fact));
  return known.length > 0 && h("div", { class: "cause" }, ...known);
}

function drawLink({ id, status, result, error, cause }: Link) {
  return h(
    "article",
    {},
    h("header", {}, h("b", {}, id), badge(status, TONES[status])),
    error && group(code(error.message)),
    status === "done" && h("div", { class: "payload" }, muted("Result"), json(result)),
    cause && drawCause(cause),
  );
}

async function chainOf(api: Api, space: string, id: string): Promise<Link[]> {
  const find = (space: string, id: string) => api.get<Link>(`${space}/events/${id}`);
  const chain = [await find(space, id)];
  while (chain.length < LONGEST_CHAIN) {
    const id = chain.at(-1)?.cause?.parent;
    if (!id) break;
    try {
      chain.push(await find(`/v1/spaces/${spaceOf(id)}`, id));
    } catch (error) {
      // It has expired, or the token is not for its space.
      if (!(error instanceof ApiError)) throw error;
      chain.push({ id, status: "not shown", error: { code: error.code, message: error.message } });
    }
  }
  return chain;
}

const drawChain = (chain: Link[]) =>
  group(
    ...chain.map(drawLink),
    note(
      `Each event was caused by the one below it.${chain.at(-1)?.cause?.parent ? " Follow the last one's link for more." : ""}`,
    ),
  );

export const causes: View = (api, space, name) => {
  const id = new URLSearchParams(location.hash.slice(1)).get("event");
  const box = searchBox("Event id", "Id", (event) => {
    location.hash = address("Causes", isEventId(event) ? spaceOf(event) : name, { event });
  });
  const panel = new Panel("Causes", box);
  if (id && isEventId(id))
    return [
      panel.repeat(api.signal, async () => panel.show(await chainOf(api, space, id), drawChain)),
      trace(api, space, id),
    ];
  panel.show(id, () =>
    empty(
      id ? `"${id}" is not the id of an event.` : "Type an event's id, as a failure or a log line shows it.",
    ),
  );
  return [panel.element];
};
