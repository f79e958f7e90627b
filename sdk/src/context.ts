/** A document, payload or config whose type the program has not named. */
// biome-ignore lint/suspicious/noExplicitAny: like the result of JSON.parse, it can be used without a cast
export type Untyped = any;

/** What handlers and derived values can read. A read of something still loading waits for it. */
export interface Context<Config = Untyped> {
  readonly space: string;
  readonly program: string;
  /** The JSON that this program was installed with. */
  readonly config: Config;

  /** A private copy of a document or derived value, or `undefined` if it does not exist. */
  get<Value = Untyped>(id: string): Value | undefined;
  /** Like `get` for each id, but loaded together. */
  getMany<Value = Untyped>(ids: readonly string[]): (Value | undefined)[];
  /** The documents whose ids start with `prefix`, in byte order of id. */
  list<Value = Untyped>(prefix: string, options?: ListOptions): { id: string; value: Value }[];
  /** One of this program's `indexes`. */
  index(name: string): Index;
}

/** Keys sort part by part: null, false, true, numbers, strings. A part that is undefined is null. */
export type Key = readonly (string | number | boolean | null | undefined)[];

/**
 * Each method covers the entries whose keys start with `prefix`, this run's own writes included. A document has an
 * entry for each of its keys.
 */
export interface Index {
  count(prefix?: Key): number;
  /** The exact sum, rounded once. */
  sum(prefix?: Key): number;
  /** In order of key, then id. */
  list<Value = Untyped>(prefix?: Key, options?: IndexListOptions): { id: string; key: Key; value: Value }[];
}

export interface IndexListOptions extends Omit<ListOptions, "after"> {
  /** Starts past this entry, or past all whose keys start so, in the direction of the listing. */
  after?: { id: string; key: Key } | Key;
  /** Ends with this entry, whether or not it still exists, or with the last whose key starts so. */
  through?: { id: string; key: Key } | Key;
  /** Only the keys whose part after the prefix is a string that starts so. */
  startsWith?: string;
  /** Only the entries of these documents. The others are still walked, but their documents are not read. */
  ids?: readonly string[];
}

export interface ListOptions {
  /** Starts past this id, in the direction of the listing. */
  after?: string;
  /** Without it, everything under the prefix. */
  limit?: number;
  reverse?: boolean;
}

/** What a user's token tells programs: the claims that were chosen for its issuer, or given to `signToken`. */
export type Claims = Readonly<Record<string, unknown>>;

/** A query reads whatever it likes, so it must decide what its caller may see. */
export interface QueryContext<Config = Untyped> extends Context<Config> {
  /** The user of the caller's token. */
  readonly user: string;
  /** Empty if the token has none. Like `user`, reading it keeps other users from sharing the run. */
  readonly claims: Claims;
  /** Ends the run as a refusal: the caller gets the error `rejected`. */
  reject(code: string, data?: unknown): never;
}

/** All of a run's writes and effects commit together, or none do. */
export interface HandlerContext<Config = Untyped> extends Context<Config> {
  readonly event: EventInfo;

  /** Later reads in this run see it, through derived values too. */
  set<Value>(id: string, value: Value): void;
  delete(id: string): void;
  /**
   * Posts an event to `space/program/stream`, or to `program/stream` in this space. Another space whose name has had
   * an earlier tenant is written with its present one, as in `acme@7/inbox/add`.
   */
  send(address: string, payload?: unknown, options?: SendOptions): void;
  /** Drops this program's delayed send with that key, and cancels its request with that key. */
  cancel(key: string): void;
  /** Ends the run as a refusal: the poster or `replyTo` gets the error `rejected`. With neither, it is listed. */
  reject(code: string, data?: unknown): never;
  /** Sends an HTTP request at least once, with the effect's id as its `Idempotency-Key`. */
  request(url: string | Secret, options?: RequestOptions): void;
  /** Stands for one of the space's secrets, which is filled in when a request is delivered. */
  secret(name: string): Secret;
}

export interface EventInfo {
  /** Never reused. For an effect, its stable id. */
  readonly id: string;
  /** The poster's idempotency key, or what tells a webhook's repeat. */
  readonly key?: string | null;
  readonly stream: string;
  /** Its place in the space's acceptance order. A copy of the space counts anew, so build no id from it. */
  readonly seq: number;
  /** In milliseconds since 1970. `Date.now()` returns the same. */
  readonly acceptedAt: number;
  /** 1, and one more for each retry of a failure. */
  readonly attempt: number;
  readonly source: EventSource;
  readonly cause: EventCause;
}

/** What has led to an event, as far as that is known. It is for tracing: check rights against `source`. */
export interface EventCause {
  /** The id of the event whose run sent this one, or wrote what fired it. */
  readonly parent?: string;
  /** The id of the first event of the chain, which may be this one. */
  readonly root?: string;
  /** Whose post or write began the chain, unless that has left their space or merged with another's. */
  readonly user?: string;
  /** The W3C header that came with that post. */
  readonly traceparent?: string;
}

/** Set by the cluster, so it cannot be forged. */
export type EventSource =
  | { readonly kind: "user"; readonly user: string; readonly claims?: Claims }
  | { readonly kind: "effect"; readonly space: string; readonly program: string; readonly tenant?: number }
  | { readonly kind: "reply" }
  | { readonly kind: "schedule" }
  | { readonly kind: "hook" }
  | { readonly kind: "change" };

export interface ReplyOptions {
  /** The stream of this program that gets the final outcome, exactly once. */
  replyTo?: string;
  /** Handed back with the outcome. */
  context?: unknown;
}

export interface SendOptions extends ReplyOptions {
  /** Counts from `Date.now()`. */
  delayMs?: number;
  /** Names a delayed send, so that it can be cancelled, or replaced by another with the same key. */
  key?: string;
}

export interface RequestOptions extends ReplyOptions {
  method?: string;
  headers?: Record<string, string | Secret>;
  /** A string is sent as it is, and any other value as JSON. */
  body?: unknown;
  /** Bytes to send, in place of `body`. */
  bodyBase64?: string;
  /** How long an attempt waits for a silent server: two minutes by default, and at most ten. */
  timeoutMs?: number;
  /** Signs each attempt as Standard Webhooks says. The secret is Base64, with or without `whsec_` in front. */
  sign?: Secret;
  /** Names the request, so that it can be cancelled, or replaced by another with the same key. */
  key?: string;
  /** When to give it up, in place of after an hour. Whichever bound comes first counts. */
  retry?: RetryOptions;
  /** Each attempt waits until the space's attempts under that name leave room for it. */
  limit?: LimitOptions;
  /** The stream of this program that gets a successful answer's body as `HttpPart`s. It needs `replyTo`. */
  streamTo?: string;
}

export interface RetryOptions {
  /** The most attempts, the first included. */
  attempts?: number;
  /** No attempt begins later than this after the first. At most a week. */
  forMs?: number;
}

/** `perSecond` may be a fraction, down to one a minute. */
export type LimitOptions =
  { name: string; perSecond: number; atOnce?: number } | { name: string; perSecond?: number; atOnce: number };

declare const secret: unique symbol;

/** Usable only as a request's URL, a header's value or `sign`. */
export interface Secret {
  readonly [secret]: true;
}

/** The payload that the `replyTo` stream of a `send` gets. */
export type Reply<Result = Untyped, ReplyContext = Untyped> =
  { context: ReplyContext; result: Result; error?: undefined } | { context: ReplyContext; error: EventError };

/** The payload that the `replyTo` stream of a `request` gets. */
export type HttpReply<ReplyContext = Untyped> =
  | {
      context: ReplyContext;
      status: number;
      headers: Record<string, string>;
      /** How many were made, if the request has `key`, `retry`, `limit` or `streamTo`. */
      attempts?: number;
      /** The text. It is missing only if it was streamed or `withheld`, or is binary and does not decode. */
      body: Untyped;
      /** All the bytes, if they do not decode or their type is a binary one. */
      bodyBase64?: string;
      /** A restore or a reboot of most stores came while the request waited. Its headers and body could quote a lost secret, and are left out. */
      withheld?: true;
      error?: undefined;
    }
  | {
      context: ReplyContext;
      error: EventError;
      attempts: number;
      /** If it is false, the server has surely had none of the attempts. */
      mayHaveArrived: boolean;
    };

/** The payload that the `streamTo` stream of a `request` gets. The parts come in order, and before the reply. One that fails ends the request. */
export interface HttpPart<ReplyContext = Untyped> {
  context: ReplyContext;
  /** When it rises, the answer starts over: drop the text of earlier attempts. */
  attempt: number;
  /** It may end anywhere but within a character, so also within a line or an event. */
  text: string;
}

export interface EventError {
  code:
    | "handler_threw"
    | "rejected"
    | "load_failed"
    | "limit_exceeded"
    | "invalid_value"
    | "no_handler"
    | "undeliverable"
    | "forbidden"
    | "paused"
    | "cancelled";
  message: string;
  retryable: boolean;
  /** In the source's own line numbers. */
  stack?: string;
  /** The code and data that `ctx.reject` was given. */
  reason?: string;
  data?: unknown;
}
