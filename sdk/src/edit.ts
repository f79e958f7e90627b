// An optimistic edit, and what is known of where its event stands in the space's order.
import type { Untyped } from "./context.js";
import type { Optimistic } from "./remote.js";
import { type Doc, isUnder, type Snapshot } from "./snapshot.js";
import { copyOf, reusing } from "./values.js";
import type { Subject } from "./watch.js";

/** What an edit does to one watch: a function for each id in its snapshots. */
export type Changes = { id: string; change(value: Untyped): unknown; isDocument?: boolean }[];

const SECTIONS = ["documents", "derive", "query"];

export class Edit {
  commitSeq: number | undefined;

  constructor(
    private readonly program: string,
    private readonly optimistic: Optimistic,
    /** No state through this seq has the event's writes. */
    public absentThrough: number,
  ) {
    const isSound = ([name, section]: [string, Untyped]) =>
      SECTIONS.includes(name) && Object.values(section ?? {}).every((it) => typeof it === "function");
    if (typeof optimistic !== "object" || !Object.entries(optimistic).every(isSound)) {
      throw new TypeError(
        "`optimistic` takes `documents`, `derive` and `query`, each an object of functions",
      );
    }
  }

  /** Whether the state at `seq` has the event's writes, if that is known yet. */
  isIn(seq: number): boolean | undefined {
    if (this.commitSeq !== undefined) return seq >= this.commitSeq;
    return seq <= this.absentThrough ? false : undefined;
  }

  changesTo(subject: Subject): Changes {
    const { documents = {}, derive = {}, query = {} } = this.optimistic;
    if ("query" in subject) {
      const change =
        subject.program === this.program && Object.hasOwn(query, subject.query) && query[subject.query];
      return change
        ? [{ id: `${subject.program}/${subject.query}`, change: (value) => change(value, subject.args) }]
        : [];
    }
    return [
      ...Object.entries(documents).map(([id, change]) => ({ id, change, isDocument: !id.startsWith("@") })),
      ...Object.entries<Untyped>(derive).map(([name, change]) => ({
        id: `@${this.program}/${name}`,
        change,
      })),
    ].filter(
      ({ id }) => subject.ids?.includes(id) || subject.prefixes?.some((prefix) => isUnder(prefix, id)),
    );
  }
}

/**
 * The documents that differ from `state` once `changes` have followed those that gave `edited`.
 * Each change gets a copy, so it may alter what it is given.
 */
export function applied(state: Snapshot, edited: Doc[], changes: Changes): Doc[] {
  const docs = new Map(edited.map((doc) => [doc.id, doc]));
  for (const { id, change, isDocument } of changes) {
    const doc = docs.get(id) ?? state.docs.get(id);
    if (doc?.error || !(doc || isDocument)) continue;
    const value = change(copyOf(doc?.value));
    if (value === undefined && !isDocument)
      throw new TypeError(`the optimistic edit of ${id} must return a value`);
    docs.set(id, { id, version: doc?.version ?? 0, ...(value !== undefined && { value }) });
  }
  return [...docs.values()].flatMap((doc) => {
    const old = state.docs.get(doc.id);
    const reused = reusing(old, doc);
    return reused.value === old?.value ? [] : reused;
  });
}

export function areAlike(some: Doc[], others: Doc[]): boolean {
  const known = new Set(some);
  return some.length === others.length && reusing(some, others).every((doc) => known.has(doc));
}
