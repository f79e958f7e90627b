import { memo } from "react";
import { type Status, useCall, usePages, useQuery } from "tidewell/react";
import type { State } from "../tracker.js";
import { moved, type Row, voted } from "./edits.js";
import type { Save } from "./problems.js";
import { tracker } from "./session.js";
import { useSteadyRows } from "./steady.js";

export function List({ state, save }: { state: State; save: Save }) {
  const { rows, hasMore, loadMore, ...status } = usePages(tracker, "list", { state }, { pageSize: 10 });
  return (
    <>
      <Issues rows={rows} status={status} save={save} none={`Nothing is ${state}.`} />
      {hasMore && (
        <button type="button" className="more" disabled={status.isLoading} onClick={loadMore}>
          Show more
        </button>
      )}
    </>
  );
}

export function Found({ text, save }: { text: string; save: Save }) {
  const { value, ...status } = useQuery(tracker, "search", { text }, { keepPrevious: true });
  return (
    <>
      <Issues rows={value?.rows ?? []} status={status} save={save} none="No issue has these words." />
      {value?.hasMore && !status.isLoading && (
        <p className="note">More issues match. Add a word to narrow them down.</p>
      )}
    </>
  );
}

function Issues({
  rows,
  status,
  none,
  save,
}: {
  rows: readonly Row[];
  status: Status;
  none: string;
  save: Save;
}) {
  const steady = useSteadyRows(rows);
  const note = status.error?.message ?? (status.isLoading ? "Loading…" : rows.length === 0 && none);
  return (
    <>
      <ul
        aria-busy={status.isLoading}
        className={steady.isPaused ? "paused" : undefined}
        onPointerMove={steady.onPointerMove}
      >
        {steady.rows.map((row) => (
          <Issue key={row.id} row={row} hasGone={steady.hasGone(row)} save={save} />
        ))}
      </ul>
      {note && <p className="note">{note}</p>}
    </>
  );
}

const Issue = memo(({ row, hasGone, save }: { row: Row; hasGone: boolean; save: Save }) => {
  const { id, number, title, author, state, votes } = row;
  const vote = useCall(tracker, "vote", { optimistic: voted });
  const toggle = (other: State) => {
    const to = state === other ? "open" : other;
    void save(title, (key) => tracker.call("move", { id, state: to }, { key, optimistic: moved(row, to) }));
  };
  return (
    <li className={hasGone ? "gone" : state} inert={hasGone || number === 0}>
      <input type="checkbox" aria-label="Done" checked={state === "done"} onChange={() => toggle("done")} />
      <div>
        <h2>{title}</h2>
        <small>
          {number === 0 ? "saving" : `#${number}`} · {author}
          {state === "snoozed" && " · wakes within 10 s"}
        </small>
      </div>
      <button type="button" className="quiet" onClick={() => toggle("snoozed")}>
        {state === "snoozed" ? "Wake" : "Snooze"}
      </button>
      <button
        type="button"
        className="votes"
        aria-label={`Vote, ${votes} so far`}
        onClick={() => save(title, (key) => vote.call({ id }, { key }))}
      >
        {votes}
      </button>
    </li>
  );
});
