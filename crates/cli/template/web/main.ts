// Runs in the browser. It imports only the program's types, so none of its code gets here.
import { Client, RejectedError, type Snapshot } from "tidewell";
import type Tasks from "../programs/tasks.js";
import type { Task } from "../programs/tasks.js";

// `tidewell dev` answers this for anyone, as in /?user=ada. In production your own server does.
const session = async () => (await fetch(`session${location.search}`)).json();

const { url, space, user } = await session();
const client = new Client({ url, space, token: async () => (await session()).token });
const tasks = client.program<typeof Tasks>("tasks");

const element = (selector: string) => document.querySelector(selector) as HTMLElement;
const title = element("#title") as HTMLInputElement;
let summary = "";

// The tasks and their count come from one moment, so they always agree.
client.watch({ ids: [tasks.id("open")], prefixes: ["tasks/"] }, render, {
  onStatus: (live) => element("#status").replaceChildren(live ? summary : "Reconnecting…"),
  onError: complain,
});

element("form").onsubmit = (event) => {
  event.preventDefault();
  element("#problem").replaceChildren();
  tasks
    .call("add", { title: title.value })
    .then(() => (element("form") as HTMLFormElement).reset(), complain);
};

function render(snapshot: Snapshot) {
  summary = `${tasks.from(snapshot, "open")} open. You are ${user}.`;
  element("#status").replaceChildren(summary);
  element("#tasks").replaceChildren(...snapshot.list<Task>("tasks/").map(({ id, value }) => row(id, value)));
}

function row(id: string, task: Task) {
  const box = Object.assign(document.createElement("input"), { type: "checkbox", checked: task.done });
  box.onchange = () => {
    const done = box.checked;
    // The page shows this at once, until the watch has what the handler did. A failure takes it back.
    const optimistic = {
      documents: { [id]: (task?: Task) => task && { ...task, done } },
      derive: { open: (open: number) => open + (done ? -1 : 1) },
    };
    tasks.call("setDone", { id, done }, { optimistic }).catch(complain);
  };
  const label = document.createElement("label");
  label.append(box, `${task.title} (${task.addedBy})`);
  return label;
}

function complain(error: Error) {
  element("#problem").replaceChildren(
    error instanceof RejectedError ? `Refused: ${error.reason}` : error.message,
  );
}
