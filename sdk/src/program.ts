import type { Context, HandlerContext, Key, QueryContext, Untyped } from "./context.js";

/**
 * Runs exactly once for each event. What it returns is the event's result. If it throws, the event
 * fails, and nothing that it wrote or sent happens.
 */
export type Handler<Payload = Untyped> = (ctx: HandlerContext, payload: Payload) => unknown;

/** A function of documents and other derived values. It has no clock and no randomness. */
export type Derivation = (ctx: Context) => unknown;

/** A function of documents, its arguments and its caller. It runs only while someone asks or watches. */
export type Query<Args = Untyped> = (ctx: QueryContext, args: Args) => unknown;

/** What one commit did to a document. `undefined` is absence. */
export interface Change<Value = Untyped> {
  id: string;
  before: Value | undefined;
  after: Value | undefined;
  /** Set if it may stand for several runs, or for several states of a derived value. */
  merged?: true;
}

/** Its functions must depend only on a document and its id. */
export type IndexDefinition<Value = Untyped> = {
  /** Of the ids of the documents that it covers, whoever writes them. */
  prefix: string;
  /** While this and `prefix` stay the same, a deploy keeps the index as it is. Change it with the functions. */
  version?: number | string;
  sum?(value: Value, id: string): number | null | undefined;
} & (
  | {
      /** `undefined` leaves the document out. */
      key(value: Value, id: string): Key | undefined;
      keys?: undefined;
    }
  | {
      /** Up to 256, where duplicates count once. A lone part, such as a tag, is a key of that one part. */
      keys(value: Value, id: string): (Iterable<Key | Key[number]> & object) | null | undefined;
      key?: undefined;
    }
);

export interface Schedule {
  /** `minute hour day month weekday`, as in `0 9 * * 1-5`. A sixth field, first, gives seconds. */
  cron: string;
  /** A name such as `Europe/Berlin`. The default is `UTC`. */
  timeZone?: string;
}

/** The payload of a schedule's event. */
export interface Tick {
  /** In milliseconds since 1970. If several ticks were missed, it is that of the first. */
  dueAt: number;
}

export interface Hook {
  scheme: "standard" | "github" | "stripe" | "slack";
  /** The name of the space's secret that the provider signs with. */
  secret: string;
}

/** The payload of a hook's event. */
export interface Delivery {
  /** By their names in lower case, without credentials. Most are not signed. */
  headers: Record<string, string | undefined>;
  /** The text, as it was signed. Read it with `JSON.parse` or `URLSearchParams`. */
  body: string;
  /** All the bytes, if they are not UTF-8. */
  bodyBase64?: string;
}

export interface Definition {
  /** The handler of each stream. Clients cannot post to one whose name starts with `_`. */
  on?: Record<string, Handler>;
  /** Values that are kept current, and read like documents with the id `@program/name`. */
  derive?: Record<string, Derivation>;
  /** Documents in the order of a key, with counts and sums, for `ctx.index`. */
  indexes?: Record<string, IndexDefinition>;
  /** What clients with the right `query` can ask. */
  query?: Record<string, Query>;
  /** By prefix of ids, a handler that runs once for each commit that changes such a document. */
  onChange?: Record<string, Handler<Change>>;
  /** By stream of `on`, when it gets a `Tick`. A deploy starts it, and a failed run does not stop it. */
  schedule?: Record<string, Schedule>;
  /** By stream of `on`, whose signed webhooks it gets as a `Delivery`, from `POST S/hooks/{program}/{stream}`. */
  hooks?: Record<`_${string}`, Hook>;
}

/** Makes a module's default export. Module variables start afresh in every run. */
export function program<Program extends Definition>(
  definition: Program & Record<Exclude<keyof Program, keyof Definition>, never>,
): Program {
  return definition;
}
