// A live page for the examples. It keeps no state: buttons post events, and watches draw the results.
import { Client, RejectedError, type Selection, type Snapshot } from "tidewell";
import type Approval from "../approval.js";
import type { Expense } from "../approval.js";
import type Counter from "../counter.js";
import type Inbox from "../inbox.js";
import type { Message } from "../inbox.js";
import { showRows } from "./lists.js";

// An application's server would sign these once it knows the user. Here examples/run has done it.
const session: { url: string; tokens: Record<string, string> } = await (await fetch("session.json")).json();
const connect = (space: string) =>
  new Client({ url: session.url, space, token: session.tokens[space] ?? "" });
const [team, manager, finance] = [connect("team"), connect("manager"), connect("finance")];

const counter = team.program<typeof Counter>("counter");
const approval = team.program<typeof Approval>("approval");
const inbox = manager.program<typeof Inbox>("inbox");

const element = <Kind = HTMLElement>(id: string) => document.getElementById(id) as Kind;
const input = (id: string) => element<HTMLInputElement>(id);
const show = (id: string, ...content: (Node | string)[]) => element(id).replaceChildren(...content);

function make(tag: string, className: string, ...content: (Node | string)[]) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...content);
  return made;
}

function complain(error: Error) {
  show("problem", error instanceof RejectedError ? `Refused: ${error.reason}` : error.message);
}

function act(call: () => Promise<unknown>) {
  return (event: Event) => {
    event.preventDefault();
    show("problem");
    call().catch(complain);
  };
}

function button(label: string, call: () => Promise<unknown>) {
  return Object.assign(make("button", "", label), { onclick: act(call) });
}

const PROBE_PAUSE_MS = 1000;
const PROBE_MS = 3000;
/** A browser queues a socket's messages, so a page that drew each would fall behind. */
const DRAW_PAUSE_MS = 100;
const isLive = new Map<object, boolean>();

function report(part: object, live: boolean) {
  isLive.set(part, live);
  const status = [...isLive.values()].every(Boolean) ? "live" : "connecting";
  Object.assign(element("status"), { textContent: status, className: `badge ${status}` });
}

function watch(client: Client, selection: Selection, draw: (snapshot: Snapshot) => void) {
  const onStatus = (live: boolean) => report(selection, live);
  const onError = (error: Error) => {
    onStatus(false);
    complain(error);
  };
  onStatus(false);
  let newest: Snapshot | undefined;
  let isResting = false;
  const drawNewest = () => {
    const snapshot = newest;
    [newest, isResting] = [undefined, snapshot !== undefined];
    if (!snapshot) return;
    try {
      draw(snapshot);
    } finally {
      setTimeout(drawNewest, DRAW_PAUSE_MS);
    }
  };
  const onSnapshot = (snapshot: Snapshot) => {
    newest = snapshot;
    if (!isResting) drawNewest();
  };
  client.watch(selection, onSnapshot, { onStatus, onError });
}

/** A quiet watch takes 35 s to notice a node that hangs. */
async function probe() {
  report(probe, await team.read(["visits"], { timeoutMs: PROBE_MS }).then(Boolean, () => false));
  setTimeout(probe, PROBE_PAUSE_MS);
}
setTimeout(probe, PROBE_PAUSE_MS);

/** Empties a field, and returns what it held. */
function take(id: string): string {
  const { value } = input(id);
  input(id).value = "";
  return value;
}

element("more").onclick = act(() => counter.call("add", { by: 1 }));
element("less").onclick = act(() => counter.call("add", { by: -1 }));
watch(team, { ids: ["visits", counter.id("even")] }, (snapshot) => {
  show("count", String(snapshot.get("visits")?.count ?? 0));
  show("parity", counter.from(snapshot, "even") ? "even" : "odd");
});

function expenseRow(id: string, { purpose, amount, state, reminders }: Expense) {
  const decide = (approve: boolean) => () => approval.call("decide", { id, approve });
  const reminded = reminders > 0 ? `reminded ${reminders}×` : "";
  const row = make("li", "", make("span", "text", `${amount} for ${purpose} `, make("small", "", reminded)));
  if (state === "waiting") row.append(button("Approve", decide(true)), button("Decline", decide(false)));
  row.append(make("span", `badge ${state}`, state));
  return row;
}

element("submit").onsubmit = act(() => {
  // The time comes first, so that a listing is in order of submission.
  const id = `${new Date().toISOString()}-${crypto.randomUUID().slice(0, 8)}`;
  return approval.call("submit", { id, purpose: take("purpose"), amount: input("amount").valueAsNumber });
});
watch(team, { ids: [approval.id("waiting")], prefixes: ["expenses/"] }, (snapshot) => {
  const expenses = snapshot.list<Expense>("expenses/").reverse();
  showRows(
    element("expenses"),
    new Map(expenses.map(({ id, value }) => [id, expenseRow(id.slice("expenses/".length), value)])),
  );
  show("waiting", `${approval.from(snapshot, "waiting")} waiting`);
});
watch(finance, { ids: ["budget"] }, (snapshot) => show("budget", String(snapshot.get("budget"))));

function messageRow(id: string, { text, from, read }: Message) {
  const row = make(
    "li",
    read ? "read" : "",
    make("span", "text", `${text} `, make("small", "", `from ${from}`)),
  );
  if (!read) row.append(button("Mark read", () => inbox.call("markRead", { id })));
  return row;
}

element("notify").onsubmit = act(() => inbox.call("notify", { text: take("text") }));
watch(manager, { ids: [inbox.id("unread")], prefixes: ["inbox/messages/"] }, (snapshot) => {
  const messages = snapshot.list<Message>("inbox/messages/").reverse();
  showRows(element("messages"), new Map(messages.map(({ id, value }) => [id, messageRow(id, value)])));
  show("unread", `${inbox.from(snapshot, "unread")} unread`);
});
