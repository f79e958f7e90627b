// Calls that edit watched values at once, from the call until its outcome is known.
//
// Calls that overlap may be accepted in any order. So one whose edit gives another result if it overtakes the
// others is sent only once those are accepted.
import { Edit } from "./edit.js";
import { PendingError, RequestError, UnavailableError } from "./errors.js";
import { call, type Done, type EventRequest, follow, WAIT_SLICE_MS, type Waiting } from "./events.js";
import type { Live } from "./live.js";
import { newAborter } from "./platform.js";
import type { Optimistic } from "./remote.js";
import { backoffMs, Stop, sleep } from "./timing.js";
import type { Transport } from "./transport.js";
import type { Watch } from "./watch.js";

/** Watches wait to hear whether the event has committed, so the node is asked to say soon, also if it has not. */
const FIRST_SLICE_MS = 150;
const SLICE_GROWTH = 1.2;
/** A pursuit looks this often whether anything is still watched. */
const ROUND_MS = 10_000;

interface Open {
  edit: Edit;
  request: EventRequest;
  /** Once the event is accepted, or will not be sent any more. */
  placed: Promise<void>;
  onPlaced(): void;
  stopPursuit?: () => void;
}

export class Optimism {
  /** By key, so that a repeat of a call adds no second edit. */
  readonly #open = new Map<string, Open>();

  constructor(
    private readonly transport: Transport,
    private readonly live: Live,
  ) {}

  /** A watch's first state has every commit that is known by now, so it needs only the open edits. */
  welcome(watch: Watch): void {
    for (const { edit } of [...this.#open.values()]) watch.addEdit(edit);
  }

  has({ key }: EventRequest): boolean {
    return this.#open.has(key);
  }

  /** Under a key of the caller's own, the event may have committed long ago. Its edit then shows until the answer. */
  begin(program: string, request: EventRequest, optimistic: Optimistic): void {
    if (this.has(request)) return;
    const edit = new Edit(program, optimistic, this.live.newestSeq);
    const earlier = [...this.#open.values()];
    let [onPlaced, mustFollow] = [() => {}, false];
    const placed = new Promise<void>((resolve) => {
      onPlaced = resolve;
    });
    this.#open.set(request.key, { edit, request, placed, onPlaced });
    this.live.each((watch) => {
      if (watch.addEdit(edit)) mustFollow = true;
    });
    if (!mustFollow) return;
    edit.absentThrough = Infinity;
    request.after = Promise.all(earlier.map(({ placed }) => placed)).then(() => {
      edit.absentThrough = this.live.newestSeq;
    });
  }

  async call(request: EventRequest, waiting: Waiting): Promise<Done> {
    const open = this.#open.get(request.key);
    if (open?.request.path !== request.path || open.request.body !== request.body) {
      return call(this.transport, request, waiting);
    }
    try {
      return await this.#settle(open, undefined, waiting);
    } catch (error) {
      // Whoever aborts wants nothing more to be sent.
      const isWithdrawn = waiting.signal?.aborted && !(error instanceof PendingError);
      if (isWithdrawn || !leavesOpen(error)) this.#end(open);
      else if (!open.stopPursuit) void this.#pursue(open, error);
      throw error;
    }
  }

  close(): void {
    for (const open of this.#open.values()) this.#end(open);
  }

  async #settle(open: Open, id: string | undefined, { deadline, signal }: Waiting): Promise<Done> {
    const { edit, request } = open;
    let [slices, seqAtAsking] = [0, 0];
    const nextSliceMs = () => {
      seqAtAsking = this.live.newestSeq;
      return Math.min(FIRST_SLICE_MS * SLICE_GROWTH ** slices++, WAIT_SLICE_MS / 3);
    };
    const onUnfinished = () => {
      open.onPlaced();
      edit.absentThrough = Math.max(edit.absentThrough, seqAtAsking);
      this.live.each((watch) => watch.review(edit));
    };
    const waiting = { deadline, signal, nextSliceMs, onUnfinished };
    const done = await (id === undefined
      ? call(this.transport, request, waiting)
      : follow(this.transport, id, { id, status: "accepted" }, waiting));
    this.#end(open, done.commitSeq);
    return done;
  }

  /** The caller has given up, but the edit still shows. Only the outcome can make that true, or end it. */
  async #pursue(open: Open, firstError: unknown): Promise<void> {
    const [aborter, pause] = [newAborter(), new Stop()];
    open.stopPursuit = () => {
      aborter.abort();
      pause.stop(undefined);
    };
    for (let [error, failures] = [firstError, 0]; leavesOpen(error); failures++) {
      await sleep(backoffMs(failures), pause);
      if (this.#open.get(open.request.key) !== open || this.live.isEmpty) break;
      try {
        const id = error instanceof PendingError ? error.eventId : undefined;
        return void (await this.#settle(open, id, {
          deadline: Date.now() + ROUND_MS,
          signal: aborter.signal,
        }));
      } catch (next) {
        error = next;
      }
    }
    this.#end(open);
  }

  #end(open: Open, commitSeq?: number): void {
    const { edit, request } = open;
    if (this.#open.get(request.key) !== open) return;
    this.#open.delete(request.key);
    open.stopPursuit?.();
    open.onPlaced();
    edit.commitSeq = commitSeq;
    this.live.each((watch) => (commitSeq === undefined ? watch.dropEdit(edit) : watch.review(edit)));
  }
}

/** Whether asking again can tell more. It cannot once the node refuses the question. */
function leavesOpen(error: unknown): boolean {
  if (!(error instanceof PendingError || error instanceof UnavailableError)) return false;
  const { cause } = error;
  return !(cause instanceof RequestError) || cause.status >= 500 || [408, 429].includes(cause.status);
}
