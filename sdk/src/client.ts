import { v7 } from "uuid";
import { Carrier, type Request } from "./carrier.js";
import type { EventError, Untyped } from "./context.js";
import { EventFailedError, PendingError, RejectedError } from "./errors.js";
import { stringify } from "./json.js";
import { Live } from "./live.js";
import { checkedName } from "./names.js";
import { Nodes } from "./nodes.js";
import type { Definition } from "./program.js";
import { refusal } from "./refusal.js";
import type { Accepted, RemoteProgram } from "./remote.js";
import { type Doc, type Snapshot, snapshotAt, valueIn } from "./snapshot.js";
import type { WebSocketClass } from "./socket.js";
import { type TokenSource, Tokens } from "./tokens.js";
import { type CallOptions, Transport, type WriteOptions } from "./transport.js";
import { type Selection, Watch, type WatchedQuery, type WatchOptions } from "./watch.js";

export interface ClientOptions {
  /** One or more nodes, as an array or separated by commas. The client finds the space's leader among them. */
  url: string | readonly string[];
  space: string;
  token: TokenSource;
  /** How long a call keeps trying. The default is 30 s. */
  timeoutMs?: number;
  /** For watches and many requests at once, where there is no global one, as in Node.js before 22: that of the `ws` package. */
  WebSocket?: WebSocketClass;
  /** Carries every request, in place of both the global one and the WebSocket. */
  fetch?: typeof fetch;
}

/** All of it takes effect, or none. */
export interface Commit {
  /** The versions that documents must be at. 0 expects absence. */
  expect?: Record<string, number>;
  set?: Record<string, unknown>;
  delete?: readonly string[];
  /** With `skip`, which needs the right `deploy`, no `onChange` handler hears of it. */
  triggers?: "run" | "skip";
}

export interface VersionOptions extends WriteOptions {
  /** Only if the document is at this version. 0 expects absence. */
  ifVersion?: number;
}

type EventState = { id: string; seq: number } & (
  | { status: "accepted" }
  | { status: "done"; result: Untyped }
  | { status: "failed"; error: EventError }
);

const DEFAULT_TIMEOUT_MS = 30_000;
/** A longer wait is made of several requests, so that a node that hangs is noticed. */
const WAIT_SLICE_MS = 3000;

/** One space of a cluster, as one user sees it. */
export class Client {
  readonly space: string;
  readonly #timeoutMs: number;
  readonly #carrier: Carrier;
  readonly #transport: Transport;
  readonly #live: Live | undefined;

  constructor(options: ClientOptions) {
    for (const name of ["url", "space", "token"] as const) {
      if (!options[name]) throw new TypeError(`a client needs a \`${name}\``);
    }
    const [nodes, tokens] = [new Nodes(options.url), new Tokens(options.token)];
    const Socket = options.WebSocket ?? globalThis.WebSocket;
    this.space = checkedName(options.space);
    this.#timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.#carrier = new Carrier(this.space, options.fetch ?? fetch, options.fetch ? undefined : Socket);
    this.#transport = new Transport(nodes, tokens, this.#carrier);
    this.#live = Socket && new Live(nodes, tokens, Socket, this.#timeoutMs);
  }

  /** A deployed program. Give `typeof` its default export, from an `import type`, to have it typed. */
  program<Program extends Definition = Definition>(name: string): RemoteProgram<Program> {
    checkedName(name);
    const id = (derived: string) => `@${name}/${derived}`;
    const remote: RemoteProgram = {
      name,
      id,
      call: (stream, payload, options) => this.#call(name, stream, payload, options),
      post: (stream, payload, options) => this.#post(name, stream, payload, options),
      from: (snapshot, derived) => derivedIn(snapshot, id(derived)),
      get: async (derived, options) => derivedIn(await this.read([id(derived)], options), id(derived)),
      watch: (derived, listener, options) =>
        this.#watchValue(id(derived), { ids: [id(derived)] }, listener, options),
      query: async (query, args, options = {}) => {
        const request = { path: `programs/${name}/queries/${checkedName(query)}`, body: stringify(args) };
        const { result, error } = await this.#request(request, options);
        return valueIn({ id: `${name}/${query}`, version: 0, value: result, error });
      },
      watchQuery: (query, args, listener, options) =>
        this.#watchValue(`${name}/${query}`, { program: name, query, args }, listener, options),
    };
    return remote as RemoteProgram<Untyped>;
  }

  /** Waits for the result of an accepted event. */
  result<Value = Untyped>(eventId: string, options: CallOptions = {}): Promise<Value> {
    return this.#follow(eventId, undefined, this.#deadline(options), options.signal);
  }

  /** A document or derived value, or `undefined` if it does not exist. */
  async get<Value = Untyped>(id: string, options?: CallOptions): Promise<Value | undefined> {
    return (await this.read([id], options)).get(id);
  }

  /** Several of them from one moment, with their versions. */
  async read(ids: readonly string[], options: CallOptions = {}): Promise<Snapshot> {
    const { seq, docs } = await this.#request({ path: "read", body: stringify({ ids }) }, options);
    return snapshotAt(seq, docs);
  }

  /** The documents under a prefix, in byte order of id. Each page is read at a moment of its own. */
  async *list<Value = Untyped>(
    prefix = "",
    options: CallOptions & { after?: string; pageSize?: number } = {},
  ): AsyncGenerator<{ id: string; version: number; value: Value }> {
    let after: string | null = options.after ?? "";
    while (after !== null) {
      const query = new URLSearchParams({ prefix, after, limit: `${options.pageSize ?? ""}` });
      const page: { docs: Doc[]; next: string | null } = await this.#request(
        { path: `docs?${query}` },
        options,
      );
      for (const doc of page.docs) yield { id: doc.id, version: doc.version, value: valueIn(doc) };
      after = page.next;
    }
  }

  /** Returns the commit's seq, which is the new version of what it wrote. */
  async commit(commit: Commit, options: WriteOptions = {}): Promise<number> {
    for (const [id, value] of Object.entries({ ...commit.set })) {
      if (["undefined", "function", "symbol"].includes(typeof value)) {
        throw new TypeError(`the value of ${JSON.stringify(id)} is not JSON: ${typeof value}`);
      }
    }
    if (Object.values({ ...commit.expect }).some((version) => typeof version !== "number")) {
      throw new TypeError("each expected version must be a number; 0 expects absence");
    }
    const request = { path: "commit", body: stringify(commit), key: options.key ?? v7() };
    return (await this.#request(request, options)).seq;
  }

  put<Value>(id: string, value: Value, options: VersionOptions = {}): Promise<number> {
    return this.commit({ expect: expected(id, options), set: { [id]: value } }, options);
  }

  /** It is no error if the document does not exist. */
  delete(id: string, options: VersionOptions = {}): Promise<number> {
    return this.commit({ expect: expected(id, options), delete: [id] }, options);
  }

  /**
   * Calls `listener` with the current state, and then with newer ones, through any failure of nodes.
   * It may skip states, but never the last, and never goes backwards. Returns a function that stops it.
   */
  watch(
    selection: Selection,
    listener: (snapshot: Snapshot) => void,
    options: WatchOptions = {},
  ): () => void {
    return this.#watch(selection, listener, options);
  }

  #watch(
    selection: Selection | WatchedQuery,
    listener: (snapshot: Snapshot) => void,
    options: WatchOptions,
  ): () => void {
    const live = this.#live;
    if (!live) {
      throw new TypeError('watches need a WebSocket: give the client `WebSocket` from the package "ws"');
    }
    const watch = new Watch(stringify({ space: this.space, ...selection }), listener, options);
    live.add(watch);
    return () => live.remove(watch);
  }

  /** Stops all watches. Only they keep a process alive for more than a moment. */
  close(): void {
    this.#live?.clear();
    this.#carrier.closeIdleLinks();
  }

  #deadline({ timeoutMs = this.#timeoutMs }: CallOptions): number {
    return Date.now() + timeoutMs;
  }

  #request(request: Request, options: CallOptions): Promise<Untyped> {
    return this.#transport.request(request, this.#deadline(options), options.signal);
  }

  async #post(
    program: string,
    stream: string,
    payload: unknown,
    options: WriteOptions = {},
  ): Promise<Accepted> {
    const request = eventRequest(program, stream, payload, options);
    const { id, seq } = await this.#request(request, options);
    const result = (options: CallOptions = {}) =>
      this.#follow(id, { id, seq, status: "accepted" }, this.#deadline(options), options.signal);
    return { id, seq, key: request.key, result };
  }

  async #call(
    program: string,
    stream: string,
    payload: unknown,
    options: WriteOptions = {},
  ): Promise<Untyped> {
    const deadline = this.#deadline(options);
    // The node answers in time for the caller to learn that the event is accepted.
    const waitMs = Math.max(0, Math.min(WAIT_SLICE_MS, (deadline - Date.now()) / 2));
    const request = eventRequest(program, stream, payload, options, waitMs);
    const state = await this.#transport.request(request, deadline, options.signal);
    return state.status === "done" ? state.result : this.#follow(state.id, state, deadline, options.signal);
  }

  async #follow(id: string, known: EventState | undefined, deadline: number, signal?: AbortSignal) {
    // In a path, these would lead to another request.
    if (/^\.{0,2}$/.test(id)) throw new TypeError(`${JSON.stringify(id)} is not an event's id`);
    const request = { path: `events/${encodeURIComponent(id)}` };
    let state: EventState = known ?? (await this.#transport.request(request, deadline, signal));
    while (state.status === "accepted") {
      // Any other error would invite the caller to post the event again.
      state = await this.#transport
        .request({ ...request, waitMs: WAIT_SLICE_MS }, deadline, signal)
        .catch((cause) => {
          throw new PendingError(id, cause);
        });
    }
    if (state.status === "done") return state.result;
    throw new (state.error.code === "rejected" ? RejectedError : EventFailedError)(id, state.error);
  }

  #watchValue(
    id: string,
    selection: Selection | WatchedQuery,
    listener: (value: Untyped) => void,
    options: WatchOptions = {},
  ): () => void {
    const show = (snapshot: Snapshot) => {
      let value: unknown;
      try {
        value = derivedIn(snapshot, id);
      } catch (error) {
        if (!options.onError) throw error;
        return options.onError(error as Error);
      }
      listener(value);
    };
    return this.#watch(selection, show, options);
  }
}

type EventRequest = Request & { key: string };

function eventRequest(
  program: string,
  stream: string,
  payload: unknown,
  options: WriteOptions,
  waitMs?: number,
): EventRequest {
  return {
    path: `programs/${program}/streams/${checkedName(stream)}`,
    body: stringify(payload),
    key: options.key ?? v7(),
    waitMs,
  };
}

function derivedIn(snapshot: Snapshot, id: string): Untyped {
  if (snapshot.docs.has(id)) return snapshot.get(id);
  throw refusal(404, {
    code: "not_found",
    message: `there is no derived value ${id}; is its program deployed?`,
  });
}

function expected(id: string, { ifVersion }: VersionOptions): Commit["expect"] {
  return ifVersion === undefined ? undefined : { [id]: ifVersion };
}
