// An optimistic edit, and what is known of where its event stands in the space's order.
import type { Untyped } from "./context.js";
import type { Optimistic } from "./remote.js";
import { isUnder } from "./snapshot.js";
import type { Subject } from "./watch.js";

/** What an edit does to one watch: a function for each id in its snapshots. */
export type Changes = [id: string, change: (value: Untyped) => unknown][];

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
      return change ? [[`${subject.program}/${subject.query}`, (value) => change(value, subject.args)]] : [];
    }
    const derived = Object.entries(derive).map(([name, change]) => [`@${this.program}/${name}`, change]);
    return ([...Object.entries(documents), ...derived] as Changes).filter(
      ([id]) => subject.ids?.includes(id) || subject.prefixes?.some((prefix) => isUnder(prefix, id)),
    );
  }
}
