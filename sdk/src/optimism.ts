// Calls that edit watched values at once, from the call until its outcome is known. They run in order.
//
// A call that has ended without an outcome may still arrive, so it keeps its turn. The client pursues it while
// it has a watch or another call waits, and else lets it rest.
import { Edit } from "./edit.js";
import { EventFailedError, PendingError, RequestError, UnavailableError } from "./errors.js";
import { call, type Done, type EventRequest, follow, WAIT_SLICE_MS } from "./events.js";
import type { Live } from "./live.js";
import { Order, type Turn } from "./order.js";
import { dateOfKey, newAborter } from "./platform.js";
import { Recent } from "./recent.js";
import { finalRefusals } from "./refusal.js";
import type { Optimistic } from "./remote.js";
import { backoffMs, LOST_MS, now, Stop, sleep } from "./timing.js";
import type { Caller } from "./tokens.js";
import { barOf, type Terms, type Transport } from "./transport.js";
import type { Watch } from "./watch.js";

/** Watches wait to hear whether the event has committed, so the node is asked to say soon, also if it has not. */
const FIRST_SLICE_MS = 150;
const SLICE_GROWTH = 1.2;
/** A pursuit looks this often whether anything is still watched. */
const ROUND_MS = 10_000;
const BLOCKED_ROUND_MS = 3000;
/** After one that has failed, as all do until an upgrade from a35585d0 is finalized. */
const INQUIRY_PAUSE_MS = 2000;
const MOST_COMMITTED_KEYS = 10_000;

interface Open {
  request: EventRequest;
  caller: Caller;
  turn: Turn;
  /** While it shows. */
  edit: Edit | undefined;
  /** Until a node has said that the watches' states lack the event. */
  withheld?: Edit | undefined;
  /** The application's calls that wait for it. */
  waiters: number;
  /** The application has been told that the outcome is unknown. */
  isLeft?: boolean;
  /** It must not be sent again. */
  isWithdrawn?: boolean;
  isAccepted?: boolean;
  /** A proxy has refused its last attempt. */
  isBlocked?: boolean;
  eventId?: string;
  /** The node is not asked about its key before then. */
  inquiryAt?: number;
  stopPursuit?: (() => void) | undefined;
}

export class Optimism {
  /** By key, so that a repeat of a call adds no second edit. */
  #open = new Map<string, Open>();
  /** Those of them for which no call waits. */
  readonly #left = new Set<Open>();
  readonly #committed = new Recent<true>(MOST_COMMITTED_KEYS);
  readonly #order = new Order();
  readonly #madeAt = Date.now();
  /** Edits that have yet to reach every watch. */
  readonly #arriving: Edit[] = [];

  constructor(
    private readonly space: string,
    private readonly transport: Transport,
    private readonly live: Live,
    private readonly onUnheardCommit: (seq: number) => void,
  ) {}

  /** A watch's first state has every commit that is known by now, so it needs only the open edits. */
  welcome(watch: Watch): void {
    for (const { edit } of [...this.#open.values()]) if (edit) watch.addEdit(edit);
    watch.onUnclear = (edits) => {
      const unclear = new Set<Edit | undefined>(edits);
      for (const open of this.#open.values()) if (unclear.has(open.edit)) void this.#inquire(open);
    };
    // By then the watch has started.
    void Promise.resolve().then(() => this.#tend());
  }

  call(
    program: string,
    request: EventRequest,
    optimistic: Optimistic | undefined,
    terms: Terms,
  ): Promise<Done> {
    const open = this.#open.get(request.key);
    if (open?.request.path === request.path && open.request.body === request.body)
      return this.#await(open, terms);
    if (open || !optimistic || this.#committed.has(request.key)) return call(this.transport, request, terms);
    return this.#await(this.#begin(program, request, optimistic, terms), terms);
  }

  /** Calls that are under way go on, in their order. */
  close(): void {
    for (const open of this.#open.values()) this.#hide(open);
    this.#tend();
  }

  /** Under a key that is dated before this client, the event may have committed long ago. */
  #begin(program: string, request: EventRequest, optimistic: Optimistic, { caller }: Terms): Open {
    const edit = new Edit(program, optimistic, this.live.newestSeq);
    const [turn, mayHaveRun] = [this.#order.join(program), this.transport.isOpen(request.key)];
    const isNew = request.onNewKey !== undefined || (dateOfKey(request.key) ?? Infinity) >= this.#madeAt;
    const open: Open = { request, caller, turn, edit: isNew && !mayHaveRun ? edit : undefined, waiters: 0 };
    if (!isNew) open.withheld = edit;
    this.#open.set(request.key, open);
    request.onNewKey &&= (key) => {
      // The order of the entries is that of the edits.
      this.#open = new Map([...this.#open].map(([old, it]) => [it === open ? key : old, it]));
    };
    if (turn.comes) edit.absentThrough = Infinity;
    request.after = turn.comes?.then(() => {
      edit.absentThrough = this.live.newestSeq;
    });
    if (open.edit) this.#show(open.edit);
    else if (open.withheld && !this.live.isEmpty) void this.#inquire(open);
    return open;
  }

  /** A listener may make a call, whose edit must not overtake this one in the other watches. */
  #show(edit: Edit): void {
    this.#arriving.push(edit);
    this.live.each((watch) => {
      for (const edit of [...this.#arriving]) watch.addEdit(edit);
    });
    this.#arriving.pop();
  }

  async #await(open: Open, terms: Terms): Promise<Done> {
    open.stopPursuit?.();
    open.isWithdrawn = false;
    open.waiters++;
    this.#left.delete(open);
    this.#tend();
    try {
      return await this.#settle(open, { ...terms, caller: open.caller });
    } catch (error) {
      const saysOpen = error instanceof UnavailableError || error instanceof PendingError;
      open.isLeft ||= saysOpen;
      // Another call under its key may yet succeed.
      if (open.waiters === 1) this.#judge(open, error, terms.signal?.aborted || !open.isLeft);
      // Though nothing may have been sent yet, the client can still send it.
      const goesOn = open.isLeft && !open.isWithdrawn && this.#isOpen(open);
      throw goesOn && !saysOpen ? new UnavailableError(open.request.key, error) : error;
    } finally {
      if (--open.waiters === 0 && this.#isOpen(open)) this.#left.add(open);
      this.#tend();
    }
  }

  async #settle(open: Open, terms: Terms): Promise<Done> {
    const { eventId: id, request } = open;
    let [slices, seqAtAsking] = [0, 0];
    const nextSliceMs = () => {
      seqAtAsking = this.live.newestSeq;
      return Math.min(FIRST_SLICE_MS * SLICE_GROWTH ** slices++, WAIT_SLICE_MS / 3);
    };
    const onUnfinished = () => {
      open.turn.onAccepted();
      this.#noteAbsence(open, seqAtAsking);
    };
    const waiting = { ...terms, nextSliceMs, onUnfinished };
    const done = await (id === undefined
      ? call(this.transport, request, waiting)
      : follow(this.transport, id, { id, status: "accepted" }, waiting));
    this.#end(open, done.commitSeq);
    return done;
  }

  /** Asks what has become of its key, by the way that still brings the watches their states. Only the edit goes by the answer. */
  async #inquire(open: Open): Promise<void> {
    if (now() < (open.inquiryAt ?? 0)) return;
    open.inquiryAt = Infinity;
    const [{ request, caller }, seqAtAsking] = [open, this.live.newestSeq];
    const path = `/v1/spaces/${this.space}/events?key=${encodeURIComponent(request.key)}`;
    try {
      const token = await caller.token();
      const terms = this.transport.terms({ timeoutMs: LOST_MS }, caller);
      const { events } = await (this.live.get(path, token.text) ??
        this.transport.request({ path, gives: "events" }, terms));
      const { status = "accepted", commitSeq } = events[0] ?? {};
      if (status === "accepted") this.#noteAbsence(open, seqAtAsking);
      else this.#hide(open, commitSeq);
      open.inquiryAt = 0;
      // A newer state has come meanwhile.
      if (open.withheld && !this.#showsLaterEdit(open)) void this.#inquire(open);
    } catch {
      open.inquiryAt = now() + INQUIRY_PAUSE_MS;
    }
  }

  #noteAbsence(open: Open, throughSeq: number): void {
    const { edit, withheld } = open;
    if (withheld && throughSeq >= this.live.newestSeq && !this.#showsLaterEdit(open)) {
      [open.edit, open.withheld] = [withheld, undefined];
      withheld.absentThrough = Math.max(withheld.absentThrough, throughSeq);
      this.#show(withheld);
    }
    if (!edit) return;
    edit.absentThrough = Math.max(edit.absentThrough, throughSeq);
    this.live.each((watch) => watch.review(edit));
  }

  #showsLaterEdit(open: Open): boolean {
    const all = [...this.#open.values()];
    return all.slice(all.indexOf(open)).some(({ edit }) => edit);
  }

  /** Only a node's last word ends a call, or the application's, if it `givesUp` one that is not accepted. */
  #judge(open: Open, error: unknown, givesUp = false): void {
    open.isBlocked = isProxysRefusal(error);
    if (error instanceof PendingError) [open.isAccepted, open.eventId] = [true, error.eventId];
    if (error instanceof EventFailedError) this.#end(open);
    else if (isRefusal(error) || (givesUp && !open.isAccepted)) {
      open.isWithdrawn = true;
      if (open.isAccepted || !this.transport.isOpen(open.request.key)) this.#end(open);
      else this.#hide(open);
    }
  }

  #isWanted({ isWithdrawn }: Open): boolean {
    return this.#holdsOthersUp() || (!this.live.isEmpty && (!isWithdrawn || this.#awaitsAny()));
  }

  #holdsOthersUp(): boolean {
    return this.#open.size > this.#left.size;
  }

  #reachesNode(terms: Terms): Promise<boolean> {
    return this.transport.request({ path: "read", body: '{"ids":[]}' }, terms).then(() => true, isRefusal);
  }

  #awaitsAny(): boolean {
    for (const { isWithdrawn } of this.#left) if (!isWithdrawn) return true;
    return false;
  }

  #tend(some: Iterable<Open> = this.#left): void {
    for (const open of some) {
      if (!this.#isWanted(open)) this.#rest(open);
      else if (!open.stopPursuit) void this.#pursue(open);
    }
  }

  #rest(open: Open): void {
    // A pursuit that is stopped may just have sent it.
    const mayRun = open.stopPursuit || open.isAccepted || this.transport.isOpen(open.request.key);
    open.stopPursuit?.();
    if (mayRun) this.#hide(open);
    else this.#end(open);
  }

  async #pursue(open: Open): Promise<void> {
    const [aborter, pause] = [newAborter(), new Stop()];
    open.stopPursuit = () => {
      open.stopPursuit = undefined;
      aborter.abort();
      pause.stop(undefined);
    };
    for (let failures = 0; !pause.isStopped; failures++) {
      await sleep(backoffMs(failures), pause);
      const timeoutMs = open.isBlocked ? BLOCKED_ROUND_MS : ROUND_MS;
      const terms = () => this.transport.terms({ timeoutMs, signal: aborter.signal }, open.caller);
      const othersPass = open.isBlocked && this.#holdsOthersUp() && (await this.#reachesNode(terms()));
      try {
        pause.throwIfStopped();
        if (open.isWithdrawn) await this.#bar(open, terms());
        else this.onUnheardCommit((await this.#settle(open, { ...terms(), isUnheard: true })).commitSeq);
      } catch (error) {
        // A proxy that refuses only this call would otherwise stop all later ones for good.
        if (!pause.isStopped) this.#judge(open, error, othersPass && isProxysRefusal(error));
      }
      if (this.#left.has(open)) this.#tend([open]);
    }
  }

  /** Uses its key up with an empty commit, so that it cannot run after a later call. */
  async #bar(open: Open, terms: Terms): Promise<void> {
    try {
      await this.transport.request(barOf(open.request), terms);
    } catch (error) {
      if (!isRefusal(error) || mayBeLifted(error)) throw error;
      open.isAccepted = error instanceof RequestError && error.code === "key_reused";
    }
    // A repeat of one that has been accepted only asks for its outcome.
    if (open.isAccepted) open.isWithdrawn = false;
    else this.#end(open);
  }

  #isOpen(open: Open): boolean {
    return this.#open.get(open.request.key) === open;
  }

  #hide(open: Open, commitSeq?: number): void {
    const { edit } = open;
    open.withheld = undefined;
    if (!edit) return;
    [open.edit, edit.commitSeq] = [undefined, commitSeq];
    this.live.each((watch) => (commitSeq === undefined ? watch.dropEdit(edit) : watch.review(edit)));
  }

  #end(open: Open, commitSeq?: number): void {
    if (!this.#isOpen(open)) return;
    this.#open.delete(open.request.key);
    this.#left.delete(open);
    if (commitSeq !== undefined) this.#committed.set(open.request.key, true);
    open.stopPursuit?.();
    open.turn.onEnd();
    this.#hide(open, commitSeq);
  }
}

function isProxysRefusal(error: unknown): boolean {
  const cause = error instanceof UnavailableError && error.cause;
  if (!(cause instanceof RequestError) || finalRefusals.has(cause)) return false;
  return cause.status < 500 && cause.status !== 408 && cause.status !== 429;
}

/** Whether a copy that is still on its way may find the cause gone. An old token and a former tenant stay so. */
function mayBeLifted(error: unknown): boolean {
  if (error instanceof UnavailableError) return mayBeLifted(error.cause);
  return error instanceof RequestError && (error.status === 413 || error.code === "load_failed");
}

/** Whether asking again would tell no more. */
function isRefusal(error: unknown): boolean {
  if (error instanceof PendingError || error instanceof UnavailableError) return isRefusal(error.cause);
  return error instanceof RequestError && finalRefusals.has(error);
}
