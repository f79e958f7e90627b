import { Carrier, type Request } from "./carrier.js";
import type { Untyped } from "./context.js";
import { batchRequest, type Done, eventRequest, follow } from "./events.js";
import { parse, stringify } from "./json.js";
import { Live } from "./live.js";
import { checkedName } from "./names.js";
import { Nodes } from "./nodes.js";
import { Optimism } from "./optimism.js";
import { PagedList, type Source } from "./pages.js";
import { defaults } from "./platform.js";
import type { Definition } from "./program.js";
import { refusal } from "./refusal.js";
import type {
  Accepted,
  AllAccepted,
  BatchedEvent,
  EventOptions,
  Moment,
  PostOptions,
  RemoteProgram,
} from "./remote.js";
import { Lookout } from "./silence.js";
import { type Doc, type Snapshot, snapshotAt, valueIn } from "./snapshot.js";
import type { WebSocketClass } from "./socket.js";
import { Tenants } from "./tenants.js";
import { type TokenSource, Tokens } from "./tokens.js";
import { type CallOptions, keyOf, type Terms, Transport, type WriteOptions } from "./transport.js";
import { type Selection, type Subject, Watch, type WatchedQuery, type WatchOptions } from "./watch.js";

export interface ClientOptions {
  /** One or more nodes, as an array or separated by commas. The client finds the space's leader among them. */
  url: string | readonly string[];
  space: string;
  token: TokenSource;
  /** With the admin token, the only tenant that it writes to. The default is the one at its first request or watch. */
  tenant?: number;
  /** How long a call keeps trying. The default is 30 s. */
  timeoutMs?: number;
  /** Makes watches and many requests at once cheaper, where there is no global one, as in Node.js before 22: that of the `ws` package. */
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

const MOST_KEPT_PROGRAMS = 10_000;

/** One space of a cluster, as one user sees it. */
export class Client {
  readonly space: string;
  readonly #carrier: Carrier;
  readonly #transport: Transport;
  readonly #live: Live;
  readonly #optimism: Optimism;
  /** The watches that are to reach each commit of this client. */
  readonly #eager = new Set<Watch>();
  readonly #programs = new Map<string, RemoteProgram>();

  constructor(options: ClientOptions) {
    for (const name of ["url", "space", "token"] as const) {
      if (!options[name]) throw new TypeError(`a client needs a \`${name}\``);
    }
    const [nodes, tokens] = [new Nodes(options.url), new Tokens(options.token)];
    const fetch = options.fetch ?? defaults.fetch();
    const Socket = options.WebSocket ?? globalThis.WebSocket;
    this.space = checkedName(options.space);
    this.#carrier = new Carrier(this.space, fetch, options.fetch ? undefined : Socket);
    const tenants = new Tenants(this.space, options.tenant);
    const lookout = new Lookout(nodes, { fetch, Socket });
    this.#transport = new Transport(nodes, tokens, this.#carrier, tenants, lookout, options.timeoutMs);
    this.#live = new Live(nodes, tokens, tenants, { fetch, Socket }, lookout, this.#transport.timeoutMs);
    this.#optimism = new Optimism(this.space, this.#transport, this.#live, (seq) => this.#onCommit(seq));
  }

  /** A deployed program. Give `typeof` its default export, from an `import type`, to have it typed. */
  program<Program extends Definition = Definition>(name: string): RemoteProgram<Program> {
    const remote = this.#programs.get(name) ?? this.#remote(checkedName(name));
    // A page may ask for it in each render, and hooks tell programs apart by identity.
    if (this.#programs.size < MOST_KEPT_PROGRAMS) this.#programs.set(name, remote);
    return remote as Untyped;
  }

  #remote(name: string): RemoteProgram {
    const id = (derived: string) => `@${name}/${derived}`;
    return {
      name,
      id,
      call: (stream, payload, options) => this.#call(name, stream, payload, options),
      post: (stream, payload, options) => this.#post(name, stream, payload, options),
      event: (stream, payload, options) => ({ program: name, stream, payload, key: options?.key }),
      from: (snapshot, derived) => derivedIn(snapshot, id(derived)),
      get: async (derived, options) => derivedIn(await this.read([id(derived)], options), id(derived)),
      watch: (derived, listener, options) =>
        this.#watchValue(id(derived), { ids: [id(derived)] }, listener, options),
      query: async (query, args, options) =>
        (await this.#query({ program: name, query, args }, options)).value,
      watchQuery: (query, args, listener, options) =>
        this.#watchValue(`${name}/${query}`, { program: name, query, args }, listener, options),
      watchPages: (query, args, listener, options = {}) =>
        new PagedList(this.#pagesOf({ program: name, query, args }), listener, options),
    };
  }

  async #query(
    { program, query, args }: WatchedQuery,
    options: CallOptions = {},
  ): Promise<Moment & { value: Untyped }> {
    const request = { path: `programs/${program}/queries/${checkedName(query)}`, body: stringify(args) };
    const { seq, result, error } = await this.#request(request, options);
    return { seq, value: valueIn({ id: `${program}/${query}`, version: 0, value: result, error }) };
  }

  /** Posts up to 1,000 events in their order, all or none, and returns once they are accepted. */
  async postAll<const Events extends readonly BatchedEvent[]>(
    events: Events,
    options: PostOptions = {},
  ): Promise<AllAccepted<Events>> {
    const terms = this.#transport.terms(options);
    const answer = await this.#transport.request(batchRequest(events, options), terms);
    return answer.events.map(({ id, seq }: Accepted) => ({ id, seq, result: this.#waiterFor(id, terms) }));
  }

  /** Waits for the result of an accepted event. */
  async result<Value = Untyped>(eventId: string, options: CallOptions = {}): Promise<Value> {
    return this.#resultOf(await follow(this.#transport, eventId, undefined, this.#transport.terms(options)));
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
    if (/\p{Cs}/u.test(`${prefix} ${after}`)) throw new TypeError("no id has half of a surrogate pair");
    const { caller } = this.#transport.terms(options);
    while (after !== null) {
      const query: string = `prefix=${encodeURIComponent(prefix)}&after=${encodeURIComponent(after)}&limit=${options.pageSize ?? ""}`;
      const page: { docs: Doc[]; next: string | null } = await this.#transport.request(
        { path: `docs?${query}` },
        this.#transport.terms(options, caller),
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
    const request = { path: "commit", body: stringify(commit), ...keyOf(options) };
    const { seq } = await this.#request(request, options);
    this.#onCommit(seq);
    return seq;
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

  #watch(subject: Subject, listener: (snapshot: Snapshot) => void, options: WatchOptions): () => void {
    const watch = new Watch(this.space, subject, listener, options);
    this.#start(watch);
    if (options.onCurrent) this.#eager.add(watch);
    return () => {
      this.#eager.delete(watch);
      this.#live.remove(watch);
    };
  }

  #start(watch: Watch): void {
    this.#live.add(watch);
    this.#optimism.welcome(watch);
  }

  #onCommit(seq: number): void {
    for (const watch of this.#eager) {
      if (watch.ask) watch.reach(seq);
      else this.#eager.delete(watch);
    }
  }

  #pagesOf(subject: WatchedQuery): Source {
    const args = parse(stringify(subject.args));
    return {
      id: `${subject.program}/${subject.query}`,
      make: (page, ...rest) => new Watch(this.space, { ...subject, args: { ...args, page } }, ...rest),
      start: (watch) => this.#start(watch),
      stop: (watch) => this.#live.remove(watch),
      hold: (watch) => this.#live.hold(watch),
      ask: (page, signal) => this.#query({ ...subject, args: { ...args, page } }, { signal }),
    };
  }

  /** Stops all watches. Only they keep a process alive for more than a moment. */
  close(): void {
    this.#live.each((watch) => {
      this.#live.remove(watch);
      watch.close();
    });
    this.#optimism.close();
    this.#carrier.closeIdleLinks();
  }

  #request(request: Request, options: CallOptions): Promise<Untyped> {
    return this.#transport.request(request, this.#transport.terms(options));
  }

  #resultOf({ result, commitSeq }: Done): Untyped {
    this.#onCommit(commitSeq);
    return result;
  }

  async #post(
    program: string,
    stream: string,
    payload: unknown,
    options: PostOptions = {},
  ): Promise<Accepted> {
    const request = eventRequest(program, stream, payload, options);
    const terms = this.#transport.terms(options);
    const { id, seq } = await this.#transport.request(request, terms);
    return { id, seq, key: request.key, result: this.#waiterFor(id, terms) };
  }

  #waiterFor(id: string, { caller }: Terms): Accepted["result"] {
    return async (options = {}) => {
      const waiting = this.#transport.terms(options, caller);
      return this.#resultOf(await follow(this.#transport, id, { id, status: "accepted" }, waiting));
    };
  }

  async #call(
    program: string,
    stream: string,
    payload: unknown,
    options: EventOptions = {},
  ): Promise<Untyped> {
    const [request, terms] = [
      eventRequest(program, stream, payload, options),
      this.#transport.terms(options),
    ];
    return this.#resultOf(await this.#optimism.call(program, request, options.optimistic, terms));
  }

  #watchValue(
    id: string,
    selection: Subject,
    listener: (value: Untyped, moment: Moment) => void,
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
      listener(value, { seq: snapshot.seq });
    };
    return this.#watch(selection, show, options);
  }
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
