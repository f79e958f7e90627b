// What each event is expected to do to the page, until the cluster says what it did.
import type { Optimistic, PagedRow } from "tidewell";
import type Tracker from "../tracker.js";
import type { State } from "../tracker.js";
import { user } from "./session.js";

export type Row = PagedRow<typeof Tracker, "list">;
type Edit = Optimistic<typeof Tracker>;

const changing = (id: string, change: (row: Row) => Partial<Row>) => (rows: Row[]) =>
  rows.map((row) => (row.id === id ? { ...row, ...change(row) } : row));

export function added({ id, title }: { id: string; title: string }): Edit {
  const row: Row = { id, key: [], title, number: 0, author: user, state: "open", votes: 0 };
  return {
    query: { list: (rows, { state, page }) => (state === "open" && !page.after ? [row, ...rows] : rows) },
    derive: { counts: (counts) => ({ ...counts, open: counts.open + 1 }) },
  };
}

export function voted({ id }: { id: string }): Edit {
  const vote = changing(id, ({ votes }) => ({ votes: votes + 1 }));
  return { query: { list: vote, search: (found) => ({ ...found, rows: vote(found.rows) }) } };
}

export function moved({ id, state: from }: Row, to: State): Edit {
  return {
    query: {
      list: (rows, { state }) => rows.filter((row) => row.id !== id || state === to),
      search: (found) => ({ ...found, rows: changing(id, () => ({ state: to }))(found.rows) }),
    },
    derive: { counts: (counts) => ({ ...counts, [from]: counts[from] - 1, [to]: counts[to] + 1 }) },
  };
}
