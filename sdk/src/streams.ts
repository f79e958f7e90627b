// Watches over HTTP. One response carries them all, since a browser has few connections.
//
// A request cannot be added to. So watches that begin later share a second one, and after a while a new request
// replaces both. A watch that must reach a seq begins again, as a first state has every acknowledged commit.
//
// Where a response cannot stay open, the same request is made again and again for first states only.
// A watch that keeps such a poll waiting, as for an index, goes into a request apart.
// A request that is too large for a node or a proxy goes in parts, each with a response of its own.
import { readText } from "./body.js";
import { CHANNEL_ID, type Channel, type Hearer } from "./channel.js";
import type { Untyped } from "./context.js";
import { TidewellError } from "./errors.js";
import { parse } from "./json.js";
import { hasFewConnections, headersOf, isHidden, newAborter, onVisibilityChange } from "./platform.js";
import { after, now, Stop } from "./timing.js";

const TICK_MS = 50;
/** An update that is on its way saves beginning again. */
const REACH_GRACE_MS = 200;
/** The least time until all watches begin again, for each cause. */
const RENEW_MS = { second: 3000, cancelled: 30_000, poll: 1000, hiddenPoll: 5000 };
/** Large states are fetched again less often: at most this many characters a millisecond. */
const REFETCH_RATE = 200;
/** A response that stops for this long before or within a message is being gathered on its way. */
const GATHERED_MS = 3000;
/** A request that still owes first states is not replaced sooner, or watches that keep beginning would all starve. */
const FIRST_STATES_MS = 1000;
/** A poll that brings nothing for this long is waiting for something to be computed. */
const SLOW_MS = 3000;
const CUT_AFTER_S = 2;
/** The other polls would hide that its connection has died. */
const LONGEST_APART_MS = 60_000;
const MAY_NEED_COMPUTING = /"query":|"@/;
const STREAMING_CLIENTS_IN_A_PAGE = 2;
/** What a node takes in one body. A character has up to three bytes. */
const [WATCHES_IN_A_PART, CHARACTERS_IN_A_PART] = [10_000, 3_000_000];

/** By node. All of a page's clients share its connections. */
const streaming = new Map<string, Set<Streams>>();

interface Entry {
  subject: { fields: string };
  /** The request whose messages count. */
  request?: Stop;
  /** Of its last update in that request. */
  seq?: number;
  goal?: { seq: number; dueAt: number };
  hasHadState?: boolean;
  /** It waits apart for its next state. */
  isSlow?: boolean;
}

/** A watch's id, and the message that begins it. */
type Wish = [id: number, text: string];

export class Streams implements Channel {
  token = "";
  readonly #watches = new Map<number, Entry>();
  readonly #stopListening = onVisibilityChange(() => this.#restart());
  #longestPart = CHARACTERS_IN_A_PART;
  #first: Stop | undefined;
  #second: Stop | undefined;
  #slow: Stop | undefined;
  #secondSentAt = 0;
  /** When a request last began, or brought some of a state. */
  #movedAt = 0;
  #renewAt = Infinity;
  /** Of the first states in the first request. */
  #characters = 0;
  #isPolling = false;
  #isGathered = false;
  /** The node is asked to end polls without the states that keep them waiting. */
  #areCutShort = false;
  #stopTimer: (() => void) | undefined;

  constructor(
    private readonly url: string,
    private readonly send: typeof fetch,
    private readonly hearer: Hearer,
  ) {}

  present(_: number, token: string): void {
    this.token = token;
    this.#restart();
  }

  watch(id: number, subject: { fields: string }): void {
    this.#watches.set(id, { subject });
    this.#tidyIn(0);
  }

  reach(id: number, seq: number): void {
    const entry = this.#watches.get(id);
    if (!entry) return;
    entry.goal = { seq, dueAt: entry.goal?.dueAt ?? now() + (this.#isPolling ? 0 : REACH_GRACE_MS) };
    this.#tidyIn(0);
  }

  cancel(id: number): void {
    this.#watches.delete(id);
    this.#renewIn(RENEW_MS.cancelled);
  }

  close(): void {
    this.#watches.clear();
    this.#restart();
    this.#stopTimer?.();
    this.#stopListening();
  }

  #restart(): void {
    this.#slow?.stop(undefined);
    this.#slow = undefined;
    this.#stopRequests();
    this.#tidyIn(0);
  }

  #stopRequests(): void {
    for (const request of [this.#first, this.#second]) request?.stop(undefined);
    this.#first = this.#second = undefined;
    streaming.get(this.url)?.delete(this);
  }

  #renewIn(ms: number): void {
    this.#renewAt = Math.min(this.#renewAt, now() + Math.max(ms, this.#characters / REFETCH_RATE));
    this.#tidyIn(TICK_MS);
  }

  #tidyIn(ms: number): void {
    if (this.#watches.size === 0) return;
    this.#stopTimer ??= after(ms, () => {
      this.#stopTimer = undefined;
      this.#tidy();
    });
  }

  #tidy(): void {
    const [time, all] = [now(), [...this.#watches.values()]];
    if (this.#isPolling) this.#setSlowOnesApart(all);
    const entries = all.filter(({ isSlow }) => !isSlow);
    if (entries.length < all.length) this.#slow ??= this.#request(true);
    if (entries.length === 0) return;
    for (const entry of entries) {
      if (entry.seq !== undefined && time >= (entry.goal?.dueAt ?? Infinity)) entry.request = undefined;
    }
    // Between two polls the node owes nothing.
    if (this.#first?.isStopped && (this.#second?.isStopped ?? true)) this.hearer.onRest();
    const isDue = time >= this.#renewAt && entries.every(({ seq, request }) => seq !== undefined || !request);
    const isSecondOwing =
      time < this.#secondSentAt + FIRST_STATES_MS &&
      entries.some(({ seq, request }) => seq === undefined && request && request === this.#second);
    if (isDue || !this.#first || !entries.some(({ request }) => request === this.#first)) {
      this.#stopRequests();
      [this.#renewAt, this.#characters, this.#isPolling] = [Infinity, 0, !this.#takeConnection()];
      this.#first = this.#request();
    } else if (!isSecondOwing && entries.some(({ request }) => !request)) {
      this.#second?.stop(undefined);
      [this.#second, this.#secondSentAt] = [this.#request(), time];
      this.#renewIn(RENEW_MS.second);
    }
    if (this.#isPolling || this.#renewAt < Infinity || entries.some(({ goal }) => goal))
      this.#tidyIn(TICK_MS);
  }

  #setSlowOnesApart(all: Entry[]): void {
    const owed = all.filter(({ seq, request, isSlow }) => seq === undefined && request && !isSlow);
    if (owed.length === 0 || now() < this.#movedAt + SLOW_MS) return;
    // A gathered response shows which it waits for only if it is cut short, and a wrong guess must leave no state standing.
    const isPlain = (it: Entry) => !this.#isGathered && it.request === this.#first && this.#characters > 0;
    const slow = owed.filter(
      (it) => MAY_NEED_COMPUTING.test(it.subject.fields) && (!it.hasHadState || isPlain(it)),
    );
    for (const entry of slow) entry.isSlow = true;
    const mustAsk =
      this.#isGathered &&
      !this.#areCutShort &&
      owed.length > 1 &&
      slow.length === 0 &&
      owed.some((it) => MAY_NEED_COMPUTING.test(it.subject.fields));
    this.#areCutShort ||= mustAsk;
    if (slow.length > 0 || mustAsk) this.#restart();
  }

  /** Tabs that are not looked at leave the browser's connections to those that are. */
  #takeConnection(): boolean {
    if (this.#isGathered || !hasFewConnections()) return !this.#isGathered;
    const others = streaming.get(this.url) ?? new Set();
    if (isHidden() || others.size >= STREAMING_CLIENTS_IN_A_PAGE) return false;
    streaming.set(this.url, others.add(this));
    return true;
  }

  /** For all slow watches, or all others that the first request does not carry. */
  #request(isSlow = false): Stop {
    this.#movedAt = now();
    const [request, wishes] = [new Stop(), [] as Wish[]];
    for (const [id, entry] of this.#watches) {
      if (isSlow === !entry.isSlow || (this.#first && entry.request === this.#first)) continue;
      this.#watches.set(id, { subject: entry.subject, request, isSlow, hasHadState: !!entry.hasHadState });
      wishes.push([id, `{"id":${id},${entry.subject.fields}}`]);
    }
    const [parts, endings] = [this.#partsOf(wishes), [] as (() => void)[]];
    const once = isSlow || this.#isPolling || (parts.length > 1 && hasFewConnections());
    if (isSlow) endings.push(after(LONGEST_APART_MS, () => this.#restart()));
    request.listener = () => {
      for (const end of endings) end();
    };
    Promise.all(parts.map((part) => this.#exchange(request, part, once, endings))).then(
      () => {
        if (request.isStopped) return;
        request.stop(undefined);
        if (once) this.#renewIn(isHidden() ? RENEW_MS.hiddenPoll : RENEW_MS.poll);
      },
      (error) => request.isStopped || this.hearer.onFailure(error),
    );
    return request;
  }

  #partsOf(wishes: Wish[]): Wish[][] {
    let [part, length] = [[] as Wish[], 0];
    const parts = [part];
    for (const wish of wishes) {
      length += wish[1].length;
      if (part.length === WATCHES_IN_A_PART || (part.length > 0 && length > this.#longestPart)) {
        [part, length] = [[], wish[1].length];
        parts.push(part);
      }
      part.push(wish);
    }
    return parts;
  }

  /** `endings` run when the request stops. */
  async #exchange(request: Stop, part: Wish[], once: boolean, endings: (() => void)[]): Promise<void> {
    const [send, aborter, body] = [this.send, newAborter(), `[${part.map(([, text]) => text)}]`];
    const suspect = () =>
      once
        ? undefined
        : after(GATHERED_MS, () => {
            this.#isGathered = true;
            this.#restart();
          });
    let [rest, acquit] = ["", suspect()];
    endings.push(() => {
      acquit?.();
      aborter.abort();
    });
    const headers = headersOf({ authorization: `Bearer ${this.token}` });
    const init = { method: "POST", headers, body, signal: aborter.signal };
    const isCutShort = this.#areCutShort && !this.#watches.get(part[0]?.[0] ?? 0)?.isSlow;
    const query = once ? `?once=true${isCutShort ? `&wait=${CUT_AFTER_S}` : ""}` : "";
    const response = await send(`${this.url}/v1/watch${query}`, init);
    if (!response.ok) {
      const text = await response.text();
      const isJson = response.headers.get("content-type")?.startsWith("application/json");
      request.throwIfStopped();
      const { status } = response;
      if (status === 400 && isCutShort)
        throw new TidewellError("unavailable", `${this.url} cuts no poll short`);
      if (status === 413 && part.length > 1) {
        this.#longestPart = body.length / 2;
        return this.#restart();
      }
      const id = (status === 413 && part[0]?.[0]) || CHANNEL_ID;
      acquit?.();
      return this.#take(request, { id, status, body: isJson ? parse(text) : {} }, 0);
    }
    if (!once && hasFewConnections() && request === this.#first) {
      // Other windows may hold all but this one of the browser's connections, and calls need one.
      const acquit = suspect();
      endings.push(() => acquit?.());
      send(`${this.url}/healthz`, { signal: aborter.signal }).then(acquit, acquit);
    }
    await readText(response, (piece) => {
      request.throwIfStopped();
      acquit?.();
      const lines = piece.split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop() ?? "";
      if (rest) [acquit, this.#movedAt] = [suspect(), now()];
      this.hearer.onMessage();
      for (const line of lines) {
        if (line.startsWith("data:") && !request.isStopped)
          this.#take(request, parse(line.slice(5)), line.length);
      }
    });
    request.throwIfStopped();
    acquit?.();
    const isOwed = (entry?: Entry) => entry?.request === request && !(once && entry.seq !== undefined);
    const owed = part.flatMap(([id]) => this.#watches.get(id) ?? []).filter(isOwed);
    if (owed.length === 0) return;
    if (!isCutShort || owed.length === part.length)
      throw new TidewellError("unavailable", `${this.url} ended its response`);
    for (const entry of owed) entry.isSlow = true;
    this.#restart();
  }

  #take(request: Stop, message: Untyped, length: number): void {
    const entry = this.#watches.get(message.id);
    if (message.id && entry?.request !== request) return;
    if (message.status) this.#watches.delete(message.id);
    else if (entry) {
      if (entry.seq === undefined && request === this.#first) this.#characters += length;
      Object.assign(entry, { seq: message.seq, hasHadState: true, isSlow: false });
      this.#movedAt = now();
      if (request === this.#slow) this.#renewIn(RENEW_MS.poll);
      if (message.seq >= (entry.goal?.seq ?? 0)) entry.goal = undefined;
    }
    this.hearer.onMessage(message);
  }
}
