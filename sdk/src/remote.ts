// A program as a client sees it. Its types come from `typeof` the module's default export.
import type { Untyped } from "./context.js";
import type { Page, Pages, PagesOptions, PagesWatch } from "./pages.js";
import type { Definition } from "./program.js";
import type { Snapshot } from "./snapshot.js";
import type { CallOptions, WriteOptions } from "./transport.js";
import type { WatchOptions } from "./watch.js";

/** What is left of a type after its way through JSON. */
export type AsJson<Value> = unknown extends Value
  ? Value
  : Value extends { toJSON(): infer Converted }
    ? AsJson<Converted>
    : Value extends bigint
      ? bigint | number
      : Value extends string | number | boolean
        ? Value
        : Value extends object
          ? { [Key in keyof Value]: AsJson<Value[Key]> }
          : Value;

type Section<Program, Name extends keyof Definition> = Name extends keyof Program
  ? NonNullable<Program[Name]>
  : Record<never, never>;

type Returned<Function> = Function extends (...parameters: never) => infer Value
  ? unknown extends Value
    ? Untyped
    : OrNull<AsJson<Awaited<Value>>>
  : never;

// biome-ignore lint/suspicious/noConfusingVoidType: it is what a handler without a result returns
type OrNull<Value> = Value extends undefined | void ? null : Value;

/** The streams that a client may post to. */
export type Stream<Program> = Exclude<keyof Section<Program, "on"> & string, `_${string}`>;

export type Result<Program, Name extends Stream<Program>> = Returned<Section<Program, "on">[Name]>;

export type DerivedName<Program> = keyof Section<Program, "derive"> & string;

export type Derived<Program, Name extends DerivedName<Program>> = Returned<Section<Program, "derive">[Name]>;

export type QueryName<Program> = keyof Section<Program, "query"> & string;

export type Answer<Program, Name extends QueryName<Program>> = Returned<Section<Program, "query">[Name]>;

/** A handler that takes no payload, or an optional one, may be given none. */
type Arguments<Handler, Options = PostOptions> = Handler extends (
  ctx: never,
  ...payload: infer Rest
) => unknown
  ? Rest extends []
    ? [payload?: null, options?: Options]
    : undefined extends Rest[0]
      ? [payload?: Rest[0], options?: Options]
      : [payload: Rest[0], options?: Options]
  : never;

export type Payload<Program, Name extends Stream<Program>> = Arguments<Section<Program, "on">[Name]>[0];

export type Args<Program, Name extends QueryName<Program>> = Arguments<Section<Program, "query">[Name]>[0];

/** The queries that take a `page`, and give entries of an index. */
export type PagedName<Program> = {
  [Name in QueryName<Program>]: Args<Program, Name> extends { page: Page } ? Name : never;
}[QueryName<Program>];

export type PagedArgs<Program, Name extends QueryName<Program>> = Omit<Args<Program, Name>, "page">;

export type PagedRow<Program, Name extends QueryName<Program>> =
  unknown extends Answer<Program, Name>
    ? Untyped
    : Answer<Program, Name> extends readonly (infer Item)[]
      ? Item
      : never;

/**
 * What an event is expected to do to watched values. Each function gets a copy of one, and returns what to show.
 * It is called again for each update, so it must depend on nothing else that changes.
 */
export interface Optimistic<Program = Definition> {
  /** By id. `undefined` is absence, both ways. */
  documents?: Record<string, (value: Untyped) => unknown>;
  derive?: { [Name in DerivedName<Program>]?: (value: Derived<Program, Name>) => Derived<Program, Name> };
  /** For each watch of that query, whatever its arguments. */
  query?: {
    [Name in QueryName<Program>]?: (
      answer: Answer<Program, Name>,
      args: Args<Program, Name>,
    ) => Answer<Program, Name>;
  };
}

export interface PostOptions extends WriteOptions {
  /** A W3C trace context, for `ctx.event.cause` and the HTTP requests that the event leads to. */
  traceparent?: string;
}

export interface EventOptions<Program = Definition> extends PostOptions {
  /** Shows in this client's watches at once, until each has the event's own writes. A failure takes it back. */
  optimistic?: Optimistic<Program>;
}

/** What comes with a watched value. */
export interface Moment {
  /** Of the committed state that is shown, under any optimistic edits. */
  seq: number;
}

/** An event that is durable, and runs exactly once. */
export interface Accepted<Value = Untyped> {
  readonly id: string;
  /** Its place in the space's order. */
  readonly seq: number;
  readonly key: string;
  /** Waits for the handler's result. */
  result(options?: CallOptions): Promise<Value>;
}

declare const result: unique symbol;

/** One of the events for `postAll`. A program's `event` makes one that is typed. */
export interface BatchedEvent<Value = Untyped> {
  program: string;
  stream: string;
  payload?: unknown;
  /** As for a single post: under one key an event is accepted once, in whichever batch or post it comes. */
  key?: string | undefined;
  readonly [result]?: Value;
}

export type AllAccepted<Events extends readonly BatchedEvent[]> = {
  -readonly [Index in keyof Events]: Omit<
    Accepted<typeof result extends keyof Events[Index] ? Required<Events[Index]>[typeof result] : Untyped>,
    "key"
  >;
};

export interface RemoteProgram<Program = Definition> {
  readonly name: string;

  /** Posts an event, and waits for the handler's result. */
  call<Name extends Stream<Program>>(
    stream: Name,
    ...rest: Arguments<Section<Program, "on">[Name], EventOptions<Program>>
  ): Promise<Result<Program, Name>>;

  /** Posts an event, and returns once it is accepted. */
  post<Name extends Stream<Program>>(
    stream: Name,
    ...rest: Arguments<Section<Program, "on">[Name]>
  ): Promise<Accepted<Result<Program, Name>>>;

  /** An event for the client's `postAll`. This sends nothing. */
  event<Name extends Stream<Program>>(
    stream: Name,
    ...rest: Arguments<Section<Program, "on">[Name], { key?: string }>
  ): BatchedEvent<Result<Program, Name>>;

  /** The current value of one of its derived values. */
  get<Name extends DerivedName<Program>>(name: Name, options?: CallOptions): Promise<Derived<Program, Name>>;

  /** Follows one of its derived values. `onError` also hears of each error that the value holds. */
  watch<Name extends DerivedName<Program>>(
    name: Name,
    listener: (value: Derived<Program, Name>, moment: Moment) => void,
    options?: WatchOptions,
  ): () => void;

  /** Asks one of its queries. If that throws or rejects, so does this, with a `DerivedError`. */
  query<Name extends QueryName<Program>>(
    name: Name,
    ...rest: Arguments<Section<Program, "query">[Name], CallOptions>
  ): Promise<Answer<Program, Name>>;

  /** Follows one of its queries. `onError` also hears of each error that the query gives. */
  watchQuery<Name extends QueryName<Program>>(
    name: Name,
    args: Args<Program, Name>,
    listener: (answer: Answer<Program, Name>, moment: Moment) => void,
    options?: WatchOptions,
  ): () => void;

  /** Follows a list page by page. The query hands its argument `page` to an index's `list`, and gives every entry. */
  watchPages<Name extends PagedName<Program>>(
    name: Name,
    args: PagedArgs<Program, Name>,
    listener: (pages: Pages<PagedRow<Program, Name>>) => void,
    options?: PagesOptions,
  ): PagesWatch;

  /** The id of one of its derived values, to read or watch together with others. */
  id(name: DerivedName<Program>): string;

  /** That value in a snapshot that includes its id. */
  from<Name extends DerivedName<Program>>(snapshot: Snapshot, name: Name): Derived<Program, Name>;
}
