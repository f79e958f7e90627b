import { type SyntheticEvent, useState } from "react";
import { useCall } from "tidewell/react";
import { added } from "./edits.js";
import type { Save } from "./problems.js";
import { tracker } from "./session.js";

export function Composer({ save }: { save: Save }) {
  const [text, setText] = useState("");
  const add = useCall(tracker, "add", { optimistic: added, timeoutMs: 10_000 });

  async function submit(event: SyntheticEvent) {
    event.preventDefault();
    const title = text.trim();
    if (!title) return;
    const id = `issues/${crypto.randomUUID()}`;
    setText("");
    if (!(await save(title, (key) => add.call({ id, title }, { key })))) setText((typed) => typed || title);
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
