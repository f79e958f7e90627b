import { memo } from "react";
import { type Status, useCall, usePages, useQuery } from "tidewell/react";
import type { State } from "../tracker.js";
import { moved, type Row, voted } from "./edits.js";
import type { Complain } from "./problems.js";
import { tracker } from "./session.js";
import { useSteadyRows } from "./steady.js";

export function List({ state, complain }: { state: State; complain: Complain }) {
  const { rows, hasMore, loadMore, ...status } = usePages(tracker, "list", { state }, { pageSize: 10 });
  return (
    <>
      <Issues rows={rows} status={status} complain={complain} none={`Nothing is ${state}.`} />
      {hasMore && (
        <button type="button" className="more" disabled={status.isLoading} onClick={loadMore}>
          Show more
        </button>
      )}
    </>
  );
}

export function Found({ text, complain }: { text: string; complain: Complain }) {
  const { value = [], ...status } = useQuery(tracker, "search", { text }, { keepPrevious: true });
  return <Issues rows={value} status={status} complain={complain} none="No issue has these words." />;
}

function Issues({
  rows,
  status,
  none,
  complain,
}: {
  rows: readonly Row[];
  status: Status;
  none: string;
  complain: Complain;
}) {
  const steady = useSteadyRows(rows);
  const note = status.error?.message ?? (rows.length === 0 && (status.isLoading ? "Loading…" : none));
  return (
    <>
      <ul className={steady.isPaused ? "paused" : undefined} onPointerMove={steady.onPointerMove}>
        {steady.rows.map((row) => (
          <Issue key={row.id} row={row} hasGone={steady.hasGone(row)} complain={complain} />
        ))}
      </ul>
      {note && <p className="note">{note}</p>}
    </>
  );
}

const Issue = memo(({ row, hasGone, complain }: { row: Row; hasGone: boolean; complain: Complain }) => {
  const { id, number, title, author, state, votes } = row;
  const vote = useCall(tracker, "vote", { optimistic: voted });
  const fail = (error: Error) => complain(title, error);
  const toggle = (other: State) => {
    const to = state === other ? "open" : other;
    tracker.call("move", { id, state: to }, { optimistic: moved(row, to) }).catch(fail);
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
        onClick={() => vote.call({ id }).catch(fail)}
      >
        {votes}
      </button>
    </li>
  );
});
