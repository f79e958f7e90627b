// All of a client's watches, over one WebSocket that exists while there are any.
//
// A watch gets a new id each time that it is sent, so nothing from an earlier attempt can reach it,
// and each attempt starts with the whole state. A state older than the last one shown is shown only if
// the next connection has it too, since the space has then been rolled back.
import type { Untyped } from "./context.js";
import { TidewellError } from "./errors.js";
import { parse, stringify } from "./json.js";
import type { Nodes } from "./nodes.js";
import { refusal } from "./refusal.js";
import { BAD_TOKEN, openSocket, type WebSocketClass } from "./socket.js";
import { after, backoffMs } from "./timing.js";
import type { Token, Tokens } from "./tokens.js";
import type { Watch } from "./watch.js";

const CONNECT_MS = 7000;
/** A node sends something every 15 s. */
const SILENCE_MS = 35_000;
/** A connection that lasted this long does not lengthen the pause before the next. */
const STEADY_MS = 5000;
const OVERLOAD_PAUSE_MS = 1000;

/** One attempt to be connected. */
interface Link {
  url: string;
  startedAt: number;
  socket?: InstanceType<WebSocketClass>;
  /** The last that was sent. */
  token?: string;
  /** Whether the node has accepted a token. */
  isAdmitted?: boolean;
  isProbed?: boolean;
  /** Whether the last link that answered had an older state than was shown. */
  takesOlder?: boolean;
  /** The watches that have been sent, by id. */
  sent: Map<number, Watch>;
  stopWatchdog?: () => void;
  stopRenewal?: () => void;
}

export class Live {
  /** Each with its id on the current link, or a way to stop waiting for one. */
  readonly #watches = new Map<Watch, { id?: number; stopWaiting?: () => void }>();
  #link: Link | undefined;
  #stopPause: (() => void) | undefined;
  #lastId = 0;
  #failures = 0;
  /** Whether the last link ended because its first token was refused. */
  #wasRefused = false;
  #wasStale = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly tokens: Tokens,
    private readonly space: string,
    private readonly Socket: WebSocketClass,
  ) {
    nodes.onFailure = (url) => this.#probe(url);
  }

  add(watch: Watch): void {
    this.#watches.set(watch, {});
    if (this.#link?.token) this.#subscribe(this.#link, watch);
    else if (!this.#link && !this.#stopPause) this.#connect();
  }

  remove(watch: Watch): void {
    const { id, stopWaiting } = this.#watches.get(watch) ?? {};
    this.#watches.delete(watch);
    stopWaiting?.();
    if (this.#watches.size === 0) this.#disconnect();
    else if (id && this.#link?.sent.delete(id)) this.#link.socket?.send(JSON.stringify({ id, cancel: true }));
  }

  clear(): void {
    for (const watch of this.#watches.keys()) this.remove(watch);
  }

  #connect(): void {
    const link: Link = { url: this.nodes.current, startedAt: Date.now(), sent: new Map() };
    this.#link = link;
    this.#stopPause = undefined;
    this.#expectWithin(link, CONNECT_MS);
    this.#withToken(link, (token) => this.#open(link, token));
  }

  #withToken(link: Link, use: (token: Token) => void): void {
    this.tokens
      .get()
      .then((token) => link === this.#link && use(token))
      .catch((error) => this.#drop(link, error));
  }

  #open(link: Link, token: Token): void {
    const socket = openSocket(this.Socket, link.url);
    link.socket = socket;
    socket.onopen = () => {
      this.#present(link, token);
      for (const watch of this.#watches.keys()) this.#subscribe(link, watch);
    };
    socket.onmessage = ({ data }: { data: string }) => link === this.#link && this.#receive(link, data);
    socket.onerror = () => this.#drop(link, new TidewellError("unavailable", `cannot reach ${link.url}`));
    socket.onclose = ({ code, reason }: { code: number; reason: string }) => {
      if (code === BAD_TOKEN) this.#refused(link, refusal(401, { code: "unauthorized", message: reason }));
      else this.#drop(link, new TidewellError("unavailable", `${link.url} closed with ${code} ${reason}`));
    };
  }

  /** Sends a token, and later the next. */
  #present(link: Link, { text, renewAt }: Token): void {
    link.token = text;
    link.socket?.send(JSON.stringify({ id: ++this.#lastId, token: text }));
    link.stopRenewal = after(renewAt - Date.now(), () =>
      this.#withToken(link, (token) => this.#present(link, token)),
    );
  }

  #subscribe(link: Link, watch: Watch): void {
    const id = ++this.#lastId;
    this.#watches.get(watch)?.stopWaiting?.();
    this.#watches.set(watch, { id });
    link.sent.set(id, watch);
    link.socket?.send(stringify({ id, watch: { space: this.space, ...watch.selection } }));
  }

  #receive(link: Link, text: string): void {
    this.#expectWithin(link, SILENCE_MS);
    link.isProbed = false;
    link.takesOlder ??= this.#wasStale;
    this.#wasStale = false;
    const message = parse(text);
    const watch = link.sent.get(message.id);
    if (message.status === 200) link.isAdmitted = true;
    else if (message.status === 401) this.#refused(link, refusal(401, message.body.error));
    else if (!watch) return;
    else if (message.status) this.#ended(link, watch, message);
    else if (link.takesOlder || !watch.isAheadOf(message)) watch.show(message);
    else {
      this.#wasStale = true;
      this.#drop(link, new TidewellError("stale", `${link.url} has an older state than was shown`));
    }
  }

  #ended(
    link: Link,
    watch: Watch,
    { id, status, body }: { id: number; status: number; body: Untyped },
  ): void {
    const error = refusal(status, body.error);
    link.sent.delete(id);
    if (status === 503) {
      this.#drop(link, error);
    } else if (status === 429) {
      const again = () => link === this.#link && this.#subscribe(link, watch);
      this.#watches.set(watch, { stopWaiting: after(OVERLOAD_PAUSE_MS * (1 + Math.random()), again) });
      watch.interrupt(error);
    } else {
      this.remove(watch);
      watch.fail(error);
    }
  }

  /** A token is renewed, unless there is no other, or a fresh one was refused too. */
  #refused(link: Link, error: Error): void {
    if (link !== this.#link) return;
    const isHopeless = !this.tokens.discard(link.token ?? "") || (this.#wasRefused && !link.isAdmitted);
    if (isHopeless) {
      const watches = [...this.#watches.keys()];
      this.clear();
      for (const watch of watches) watch.fail(error);
    } else {
      this.#drop(link, error, !link.isAdmitted);
    }
  }

  /** A node that has failed a request must answer here too, without waiting for its heartbeat. */
  #probe(url: string): void {
    const link = this.#link;
    if (link?.url !== url || !link.isAdmitted || link.isProbed) return;
    link.isProbed = true;
    link.socket?.send(JSON.stringify({ id: ++this.#lastId, token: link.token }));
    this.#expectWithin(link, CONNECT_MS);
  }

  #expectWithin(link: Link, ms: number): void {
    link.stopWatchdog?.();
    link.stopWatchdog = after(ms, () =>
      this.#drop(link, new TidewellError("unavailable", `${link.url} is silent`)),
    );
  }

  /** Gives up a link, and tries the next node after a pause. */
  #drop(link: Link, cause: unknown, wasRefused = false): void {
    if (link !== this.#link) return;
    const failures = link.isAdmitted && Date.now() - link.startedAt > STEADY_MS ? 0 : this.#failures;
    this.#disconnect();
    this.#failures = failures + 1;
    this.#wasRefused = wasRefused;
    this.nodes.leave(link.url);
    this.#stopPause = after(backoffMs(failures), () => this.#connect());
    for (const watch of [...this.#watches.keys()]) if (this.#watches.has(watch)) watch.interrupt(cause);
  }

  #disconnect(): void {
    const link = this.#link;
    this.#stopPause?.();
    this.#link = this.#stopPause = undefined;
    this.#failures = 0;
    this.#wasRefused = false;
    link?.stopWatchdog?.();
    link?.stopRenewal?.();
    link?.socket?.close();
  }
}
