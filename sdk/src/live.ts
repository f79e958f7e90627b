// All of a client's watches, over one channel that exists while there are any.
//
// A watch gets a new id each time that it is sent, so nothing from an earlier attempt can reach it,
// and each attempt starts with the whole state. A state older than the last one shown is shown only if
// the next connection has it too, since the space has then been rolled back.

import { strToU8 } from "fflate";
import { verdictOf } from "./answers.js";
import { CHANNEL_ID, type Channel, connect, type Hearer, type Network } from "./channel.js";
import type { Untyped } from "./context.js";
import { TidewellError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import { Rebuffs } from "./rebuffs.js";
import { refusal } from "./refusal.js";
import type { Lookout } from "./silence.js";
import type { Tenants } from "./tenants.js";
import { after, backoffMs, LOST_MS, now, Stop, within } from "./timing.js";
import { type Token, type Tokens, tenantOf } from "./tokens.js";
import type { Watch } from "./watch.js";

/** A node sends something this often, and a long message in parts. */
const HEARTBEAT_MS = 3000;
const LONGEST_PATIENCE_MS = 8 * LOST_MS;
/** A connection that lasted this long does not lengthen the pause before the next. */
const STEADY_MS = 5000;
const OVERLOAD_PAUSE_MS = 1000;
/** A node ends a watch after this long out of touch. One that has begun another meanwhile is still of use. */
const NODE_PATIENCE_MS = 10_000;

/** A node closes a connection with a longer message. These leave room for the rest of it. */
const TOKEN_BYTES = 32 * 1024 - 64;
const SUBJECT_BYTES = 9 * 1024 * 1024 - 64;
const DELETED = /^the space "[^"]*" is being deleted/;
const OTHER_USER = "the query is watched for another user";
const UNTIMELY = /has expired|not valid yet/;
const LONGEST_STAY_AT_A_FULL_NODE_MS = 300_000;
const SOURCE_HANGS = "the token function has not answered";

/** Whether a node has ended a watch for what a deploy or a later load may mend. A space's deletion is final. */
function mayPass(watch: Watch, { code, message }: TidewellError): boolean {
  return code === "load_failed" || (watch.isQuery && code === "not_found" && !DELETED.test(message));
}

function excess(what: string, text: string, limit: number): Error | undefined {
  const { length } = strToU8(text);
  const message = `${what} has ${length} bytes; the limit is ${limit}`;
  return length > limit ? refusal(413, { code: "limit_exceeded", message }) : undefined;
}

/** One attempt to be connected. */
interface Link {
  url: string;
  startedAt: number;
  /** Once a node has been reached. */
  channel?: Channel;
  close?: () => void;
  /** The last that was sent. */
  token?: string;
  /** Whether the node has accepted a token. */
  isAdmitted?: boolean;
  /** When a watch last got its first state. */
  progressedAt?: number;
  /** Since when the node's next word is awaited, and whether one has ever taken more than the least patience. */
  awaitedSince?: number;
  isSlow?: boolean;
  /** Whether the last link that answered had an older state than was shown. */
  takesOlder?: boolean;
  /** The watches that have been sent, by id. */
  sent: Map<number, Watch>;
  /** What takes the answer to each request, by id. */
  asked: Map<number, (answer: Untyped) => void>;
  stopWatchdog?: () => void;
  stopRenewal?: () => void;
}

export class Live {
  /** Of all states that have come. */
  newestSeq = 0;
  /** Each with its id on the current link, or a way to stop waiting for one. */
  readonly #watches = new Map<Watch, { id?: number; stopWaiting?: () => void }>();
  /** Those that only show edits, over a state that stays as it is. */
  readonly #held = new Set<Watch>();
  #link: Link | undefined;
  #stopPause: (() => void) | undefined;
  #lastId = 0;
  #failures = 0;
  /** Since a watch last got a state. */
  #rebuffs: Rebuffs | undefined;
  /** Since when nothing but the token's source has failed. */
  #tokenlessSince: number | undefined;
  /** The source's last error, which may come after its link was given up. */
  #tokenError: Error | undefined;
  /** Since when nodes have found the source's tokens too old or too young. */
  #untimelySince: number | undefined;
  /** The watches that have found no room, and how long a link stays at a node that has none. */
  readonly #crowdedOut = new Set<Watch>();
  #stayMs = OVERLOAD_PAUSE_MS;
  #wasStale = false;
  /** The last link never answered its token, as with a WebSocket that opens but carries nothing. */
  #wasMute = false;
  /** For a message that is due. As for a request, it doubles each time that it runs out, until a link needs no more. */
  #patienceMs = LOST_MS;

  constructor(
    private readonly nodes: Nodes,
    private readonly tokens: Tokens,
    private readonly tenants: Tenants,
    private readonly network: Network,
    private readonly lookout: Lookout,
    private readonly tokenPatienceMs: number,
  ) {}

  get isEmpty(): boolean {
    return this.#watches.size === 0;
  }

  /** `visit` may begin and end watches. */
  each(visit: (watch: Watch) => void): void {
    for (const watch of [...this.#watches.keys()]) if (this.#watches.has(watch)) visit(watch);
    for (const watch of this.#held) visit(watch);
  }

  hold(watch: Watch): void {
    this.#held.add(watch);
  }

  add(watch: Watch): void {
    const error = excess("the watch", watch.text, SUBJECT_BYTES);
    if (error) throw error;
    this.#watches.set(watch, {});
    // A watch that has yet to be sent gets there with its first state.
    watch.ask = (seq) => {
      const id = this.#watches.get(watch)?.id;
      if (id && this.#link?.sent.has(id)) this.#link.channel?.reach(id, seq);
    };
    if (this.#link?.token) this.#subscribe(this.#link, watch);
    else if (!this.#link && !this.#stopPause) this.#connect();
  }

  remove(watch: Watch): void {
    if (this.#held.delete(watch)) return;
    const { id, stopWaiting } = this.#watches.get(watch) ?? {};
    this.#watches.delete(watch);
    this.#crowdedOut.delete(watch);
    watch.stop();
    stopWaiting?.();
    if (this.#watches.size === 0) {
      this.#disconnect();
      this.#rebuffs = this.#tokenlessSince = this.#untimelySince = this.#tokenError = undefined;
    } else if (id && this.#link?.sent.delete(id)) {
      this.#link.channel?.cancel(id);
    }
  }

  clear(): void {
    for (const watch of this.#watches.keys()) this.remove(watch);
  }

  /** Makes a request over the watches' WebSocket, if they have one under that token. Gives the body of a success. */
  get(path: string, token: string): Promise<Untyped> | undefined {
    const [link, id] = [this.#link, ++this.#lastId];
    if (!link?.channel?.get || link.token !== token) return undefined;
    link.channel.get(id, path);
    const answer = within<Untyped>(
      LOST_MS,
      new Stop(),
      () => new Promise((take) => link.asked.set(id, take)),
    );
    return answer
      .finally(() => link.asked.delete(id))
      .then(({ status, body }) => (status === 200 ? body : Promise.reject(refusal(status, body?.error))));
  }

  #failAll(error: Error): void {
    const watches = [...this.#watches.keys()];
    this.clear();
    for (const watch of watches) watch.fail(error);
  }

  #connect(): void {
    const link: Link = { url: this.nodes.current, startedAt: now(), sent: new Map(), asked: new Map() };
    this.#link = link;
    this.#stopPause = undefined;
    this.#expect(link, 0);
    Promise.resolve()
      .then(() => link === this.#link && this.#open(link))
      .catch((error) => this.#drop(link, error));
  }

  #withToken(link: Link, use: (token: Token) => void): void {
    const { channel } = link;
    this.tokens
      .get()
      .then(
        (token) => {
          if (link !== this.#link || channel !== link.channel) return;
          const error = excess("the token", token.text, TOKEN_BYTES);
          if (error) this.#failAll(error);
          else use(token);
        },
        (error) => {
          this.#tokenError = error;
          if (link === this.#link) this.#lacksToken(link, error);
        },
      )
      .catch((error) => this.#drop(link, error));
  }

  /** The source is asked only once a node has been reached, so a page that is offline keeps its watches. */
  #lacksToken(link: Link, error: Error): void {
    const failedAt = now();
    this.#tokenlessSince ??= failedAt;
    if (failedAt - this.#tokenlessSince >= this.tokenPatienceMs) this.#failAll(error);
    else this.#reconnect(link, error);
  }

  #open(link: Link): void {
    const onOpen = (channel: Channel) => {
      link.stopRenewal?.();
      link.sent.clear();
      [link.channel, link.token] = [channel, undefined];
      this.#expect(link, 0);
      this.#withToken(link, (token) => {
        this.#present(link, token);
        for (const watch of this.#watches.keys()) this.#subscribe(link, watch);
      });
    };
    const hearer: Hearer = {
      onOpen,
      onMessage: (message) => link === this.#link && this.#receive(link, message),
      onRest: () => link === this.#link && this.#expect(link, HEARTBEAT_MS),
      onFailure: (error) => this.#drop(link, error),
    };
    link.close = connect(link.url, this.network, hearer, this.#wasMute);
    this.#wasMute = false;
  }

  /** Sends a token, and later the next. */
  #present(link: Link, { text, renewAt }: Token): void {
    link.token = text;
    this.#tokenlessSince = this.#tokenError = undefined;
    link.channel?.present(++this.#lastId, text);
    link.stopRenewal = after(renewAt - Date.now(), () =>
      this.#withToken(link, (token) => this.#present(link, token)),
    );
  }

  #subscribe(link: Link, watch: Watch): void {
    const id = ++this.#lastId;
    this.#watches.get(watch)?.stopWaiting?.();
    this.#watches.set(watch, { id });
    link.sent.set(id, watch);
    link.channel?.watch(id, watch);
  }

  #receive(link: Link, message: Untyped): void {
    this.lookout.hear(link.url);
    if (this.#patienceMs > LOST_MS) this.#reviewPatience(link);
    // A channel that still waits for its token carries no watch, whatever else it brings.
    if (link.token) this.#expect(link, HEARTBEAT_MS);
    link.takesOlder ??= this.#wasStale;
    this.#wasStale = false;
    if (!message) return;
    const take = link.asked.get(message.id);
    if (take) return void take(message);
    const watch = link.sent.get(message.id);
    if (message.status === 200) link.isAdmitted = true;
    else if (message.status === 401 && verdictOf(message) === "refused") {
      this.#refused(link, refusal(401, message.body.error));
    } else if (message.id === CHANNEL_ID) {
      this.tokens.discardIfDoubted(link.token ?? "", message.body.error?.message);
      this.#drop(link, refusal(message.status, message.body.error));
    } else if (!watch) return;
    else if (message.status) this.#ended(link, watch, message);
    else if (link.takesOlder || !watch.isAheadOf(message)) {
      if (!watch.isLive) link.progressedAt = now();
      this.#rebuffs = this.#untimelySince = undefined;
      this.#crowdedOut.delete(watch);
      if (message.seq > this.newestSeq || watch.isAheadOf(message)) this.newestSeq = message.seq;
      if (watch.tenant === undefined) {
        const { tenant = 0 } = message;
        watch.tenant = tenant;
        if (tenantOf(link.token ?? "") === undefined) this.tenants.keepOwn(tenant);
      }
      watch.receive(message);
    } else {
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
    if (status === 503 && now() > (link.progressedAt ?? -Infinity) + NODE_PATIENCE_MS) {
      this.#drop(link, error);
    } else if (status === 429 && this.#leavesFullNode(link, watch)) {
      this.#drop(link, error);
    } else if (status === 403 && error.message === OTHER_USER) {
      this.#subscribe(link, watch);
      watch.interrupt(error);
    } else if (status === 429 || status === 503 || mayPass(watch, error)) {
      this.#rebuffs?.allowRenewal();
      const again = () => link === this.#link && link.token && this.#subscribe(link, watch);
      this.#watches.set(watch, { stopWaiting: after(OVERLOAD_PAUSE_MS * (1 + Math.random()), again) });
      if (mayPass(watch, error)) watch.lack(error);
      else watch.interrupt(error);
    } else {
      this.remove(watch);
      watch.fail(error);
    }
  }

  /** Each node has its own room for watches. A move interrupts all of them, so moves grow rarer while it is in vain. */
  #leavesFullNode(link: Link, watch: Watch): boolean {
    if (this.#crowdedOut.size === 0) this.#stayMs = OVERLOAD_PAUSE_MS;
    const isRepeat = this.#crowdedOut.has(watch);
    this.#crowdedOut.add(watch);
    if (!isRepeat || this.nodes.count === 1 || now() - link.startedAt < this.#stayMs) return false;
    this.#stayMs = Math.min(2 * this.#stayMs, LONGEST_STAY_AT_A_FULL_NODE_MS);
    return true;
  }

  #refused(link: Link, error: Error): void {
    if (link !== this.#link) return;
    this.#rebuffs ??= new Rebuffs(this.nodes, this.tokens);
    const next = this.#rebuffs.add(link.url, link.token ?? "");
    if (next !== "final") this.#reconnect(link, error, next === "leave");
    else if (this.#awaitsTimelyToken(link, error)) this.#reconnect(link, error);
    else this.#failAll(error);
  }

  /** A source whose clock is a little off has as long to give a good token as one that fails. */
  #awaitsTimelyToken(link: Link, { message }: Error): boolean {
    if (!UNTIMELY.test(message) || !this.tokens.discard(link.token ?? "")) return false;
    this.#untimelySince ??= now();
    return now() - this.#untimelySince < this.tokenPatienceMs;
  }

  #reviewPatience(link: Link): void {
    link.isSlow ||= now() - (link.awaitedSince ?? Infinity) > LOST_MS;
    if (link.isSlow || now() - link.startedAt < STEADY_MS) return;
    for (const watch of link.sent.values()) if (!watch.isLive) return;
    this.#patienceMs = LOST_MS;
  }

  /** The node's next word is due after `restMs`. */
  #expect(link: Link, restMs: number): void {
    link.awaitedSince = now();
    link.stopWatchdog?.();
    const leave = (why: string) => this.#drop(link, new TidewellError("unavailable", `${link.url}: ${why}`));
    const stopLooking = this.lookout.await(link.url, restMs, ({ message }) => leave(message));
    const cancel = after(restMs ? restMs + this.#patienceMs : LOST_MS, () => {
      if (restMs) this.#patienceMs = Math.min(2 * this.#patienceMs, LONGEST_PATIENCE_MS);
      this.#wasMute = !restMs && link.token !== undefined;
      if (!link.channel || link.token) leave("the connection is silent");
      else this.#lacksToken(link, this.#tokenError ?? new TidewellError("unavailable", SOURCE_HANGS));
    });
    link.stopWatchdog = () => {
      stopLooking();
      cancel();
    };
  }

  /** Gives up a link whose node has failed. */
  #drop(link: Link, cause: unknown): void {
    if (link !== this.#link) return;
    this.#rebuffs?.allowRenewal();
    this.#tokenlessSince = undefined;
    this.#reconnect(link, cause, true);
  }

  #reconnect(link: Link, cause: unknown, leavesNode = false): void {
    const failures = link.isAdmitted && now() - link.startedAt > STEADY_MS ? 0 : this.#failures;
    this.#disconnect();
    this.#failures = failures + 1;
    if (leavesNode) this.nodes.leave(link.url);
    this.#stopPause = after(backoffMs(failures), () => this.#connect());
    this.each((watch) => watch.interrupt(cause));
  }

  #disconnect(): void {
    const link = this.#link;
    this.#stopPause?.();
    this.#link = this.#stopPause = undefined;
    this.#failures = 0;
    link?.stopWatchdog?.();
    link?.stopRenewal?.();
    link?.close?.();
  }
}
