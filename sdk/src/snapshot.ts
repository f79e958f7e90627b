import type { EventError, Untyped } from "./context.js";
import { DerivedError } from "./errors.js";

/** A document or derived value. One that is absent has version 0 and no `value`. */
export interface Doc<Value = Untyped> {
  id: string;
  /** The seq that last wrote it. */
  version: number;
  value?: Value;
  /** Held by a derived value in place of `value`. */
  error?: EventError;
}

/** Some of a space's documents and derived values, all as they were at one moment. It never changes. */
export class Snapshot {
  constructor(
    readonly seq: number,
    /** Those that exist, by id. */
    readonly docs: ReadonlyMap<string, Doc> = new Map(),
  ) {}

  /** `undefined` if it is absent, or was not asked for. Throws if a derived value holds an error. */
  get<Value = Untyped>(id: string): Value | undefined {
    const doc = this.docs.get(id);
    return doc && valueIn(doc);
  }

  /** 0 if it is absent, as a commit's `expect` takes it. */
  version(id: string): number {
    return this.docs.get(id)?.version ?? 0;
  }

  /** As `ctx.list` gives them. Only a prefix that starts with `@` matches derived values. */
  list<Value = Untyped>(prefix = ""): { id: string; version: number; value: Value }[] {
    return [...this.docs.values()]
      .filter(({ id }) => isUnder(prefix, id))
      .sort((a, b) => byBytes(a.id, b.id))
      .map((doc) => ({ id: doc.id, version: doc.version, value: valueIn(doc) }));
  }
}

/** The state at `seq`: what `base` holds, with `changes` applied. */
export function snapshotAt(seq: number, changes: readonly Doc[], base?: Snapshot): Snapshot {
  const docs = new Map(base?.docs);
  for (const doc of changes) {
    if ("value" in doc || doc.error) docs.set(doc.id, doc);
    else docs.delete(doc.id);
  }
  return new Snapshot(seq, docs);
}

export function isUnder(prefix: string, id: string): boolean {
  return id.startsWith(prefix) && id.startsWith("@") === prefix.startsWith("@");
}

export function valueIn({ id, value, error }: Doc): Untyped {
  if (error) throw new DerivedError(id, error);
  return value;
}

/** The order of UTF-8, which is that of code points, and not that of `<`. */
function byBytes(a: string, b: string): number {
  let at = 0;
  while (at < a.length && a[at] === b[at]) at++;
  return (a.codePointAt(at) ?? -1) - (b.codePointAt(at) ?? -1);
}
