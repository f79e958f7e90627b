import { type SyntheticEvent, useRef, useState } from "react";
import { useCall } from "tidewell/react";
import { added } from "./edits.js";
import type { Complain } from "./problems.js";
import { tracker } from "./session.js";

export function Composer({ complain }: { complain: Complain }) {
  const [text, setText] = useState("");
  const add = useCall(tracker, "add", { optimistic: added, timeoutMs: 10_000 });
  /** By title. One that is sent again keeps its id and key, since the first try may yet arrive. */
  const unsent = useRef(new Map<string, string>()).current;

  async function submit(event: SyntheticEvent) {
    event.preventDefault();
    const title = text.trim();
    if (!title) return;
    const id = unsent.get(title) ?? `issues/${crypto.randomUUID()}`;
    unsent.delete(title);
    setText("");
    await add.call({ id, title }, { key: id }).catch((error) => {
      unsent.set(title, id);
      setText((typed) => typed || title);
      complain(title, error);
    });
  }

  return (
    <form onSubmit={submit}>
      <input
        aria-label="Title"
        placeholder="What needs doing?"
        value={text}
        onChange={({ target }) => setText(target.value)}
      />
      <button type="submit" className="primary">
        Add issue
      </button>
    </form>
  );
}
