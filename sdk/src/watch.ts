// What one watcher is shown, across connections: a committed state, with the edits that it lacks.
//
// A state that may or may not have an edit's writes waits until the call's answer tells, or an inquiry does.
// Shown with the edit, it could have that twice, and shown without, it could flicker.
import { applied, areAlike, type Changes, type Edit } from "./edit.js";
import { TidewellError } from "./errors.js";
import { parse, stringify } from "./json.js";
import { type Doc, Snapshot, snapshotAt } from "./snapshot.js";
import { after } from "./timing.js";
import { isEqual, reusing } from "./values.js";

export interface Selection {
  ids?: readonly string[];
  prefixes?: readonly string[];
}

export interface WatchedQuery {
  program: string;
  query: string;
  args: unknown;
}

export type Subject = Selection | WatchedQuery;

export interface WatchOptions {
  /** Why there is no value, or why the watch has ended. Without this, the error is an unhandled rejection. */
  onError?(error: Error): void;
  /** `true` once it is current, and `false`, with the cause, each time that it has to start anew, stands still or fails. */
  onStatus?(live: boolean, cause?: unknown): void;
  /** What was shown last is current through `seq`. After each call or write of this client, that soon reaches it. */
  onCurrent?(seq: number): void;
  /** The client's `close` has stopped the watch. */
  onClose?(): void;
  /** The watch has ended for good, with the `onError` or `onClose` just before. */
  onEnd?(): void;
}

export interface Update {
  seq: number;
  reset: boolean;
  docs: Doc[];
}

const MOST_WAITING = 32;
/** Committed edits that change nothing here cost the cluster nothing, until this many have gathered. */
const MOST_IDLE_EDITS = 16;
/** A state that has waited this long has the node asked about the calls, and again at this interval. */
const INQUIRY_MS = 500;
/** A slow event holds a state back for less. */
const STANDSTILL_MS = 3000;

export class Watch {
  /** What is watched, as JSON. */
  readonly text: string;
  /** That of its first state. It goes on with no other. */
  tenant: number | undefined;
  /** Set while it is being watched. Asks the node for an update at this seq or later. */
  ask: ((seq: number) => void) | undefined;
  /** Like `onCurrent`, but it makes the watch ask for nothing. */
  onAdvance: (() => void) | undefined;
  /** An edit gives way to a state that has its commit. */
  onCommit: (() => void) | undefined;
  /** A state has long waited to learn whether it has these edits. */
  onUnclear: ((edits: Edit[]) => void) | undefined;
  readonly #subject: Subject;
  readonly #edits = new Map<Edit, Changes>();
  /** States newer than `#committed`, oldest first. */
  #waiting: Snapshot[] = [];
  #committed: Snapshot | undefined;
  #inherited: Snapshot | undefined;
  #shown: Snapshot | undefined;
  /** What the edits make of `#committed`, where that differs. */
  #edited: Doc[] = [];
  #askedFor = 0;
  #isLive = false;
  /** While a state waits for a call's answer. */
  #standstill: { stop(): void; isTold?: boolean } | undefined;
  /** The message of the error that has been reported in place of a state. */
  #lack: string | undefined;

  constructor(
    space: string,
    subject: Subject,
    private readonly listener: (snapshot: Snapshot) => void,
    private readonly options: WatchOptions,
  ) {
    this.text = stringify({ space, ...subject });
    this.#subject = parse(this.text);
  }

  /** Of the message that begins it. */
  get fields(): string {
    return `"watch":${this.text},"tenant":${this.tenant ?? null}`;
  }

  /** Whether states come. */
  get isLive(): boolean {
    return this.#isLive;
  }

  /** Whether they are shown, too. */
  get isCurrent(): boolean {
    return this.#isLive && !this.#standstill?.isTold;
  }

  get isLacking(): boolean {
    return this.#lack !== undefined;
  }

  get isQuery(): boolean {
    return "query" in this.#subject;
  }

  /** What is shown, without the edits. */
  get committed(): Snapshot | undefined {
    return this.#committed;
  }

  /** Whether `committed` has come from a node, and is not inherited. */
  get hasOwnState(): boolean {
    return this.#committed !== this.#inherited;
  }

  get #newest(): Snapshot | undefined {
    return this.#waiting.at(-1) ?? this.#committed;
  }

  isAheadOf({ seq }: Update): boolean {
    return seq < (this.#newest?.seq ?? 0);
  }

  /** Begins with a state that no node has sent. If that is a part of another's, it lacks the same edits. */
  inherit(docs: Doc[], from: Watch = this): void {
    for (const edit of from.#edits.keys()) this.#edits.set(edit, edit.changesTo(this.#subject));
    this.#inherited = snapshotAt(from.#committed?.seq ?? 0, docs);
    this.#waiting = [this.#inherited];
    this.#advance();
  }

  receive(update: Update): void {
    const state = this.#stateAfter(update);
    if (this.isAheadOf(update)) this.#forgetLostCommits();
    if (this.#waiting.length === MOST_WAITING) this.#waiting.pop();
    this.#waiting.push(state);
    const [wasLive, hasLacked] = [this.#isLive, this.#lack !== undefined];
    if (hasLacked) this.#shown = undefined;
    [this.#isLive, this.#lack] = [true, undefined];
    this.#advance(hasLacked);
    if (!wasLive && this.ask) shielded(() => this.options.onStatus?.(true));
  }

  addEdit(edit: Edit): void {
    const [changes, state, before] = [edit.changesTo(this.#subject), this.#committed, this.#edited];
    if (changes.length === 0 || this.#edits.has(edit)) return;
    this.#edits.set(edit, changes);
    if (!state) return;
    const edited = this.#apply(state, before, [edit]);
    if (!areAlike(before, edited)) this.#show(state, edited);
  }

  /** More is known of the edit. */
  review(edit: Edit): void {
    if (this.#edits.has(edit)) this.#advance();
  }

  dropEdit(edit: Edit): void {
    if (this.#edits.delete(edit)) this.#advance(true);
  }

  reach(seq: number): void {
    if (seq <= Math.max(this.#askedFor, this.#newest?.seq ?? 0)) return;
    this.#askedFor = seq;
    this.ask?.(seq);
  }

  interrupt(cause: unknown): void {
    this.#isLive = false;
    this.#endStandstill();
    shielded(() => this.options.onStatus?.(false, cause));
  }

  /** For now there is an error in place of its state. */
  lack(error: Error): void {
    if (this.#lack === error.message) return;
    this.#lack = error.message;
    this.interrupt(error);
    report(error, this.options);
  }

  stop(): void {
    [this.ask, this.#isLive] = [undefined, false];
    this.#endStandstill();
  }

  close(): void {
    shielded(() => this.options.onClose?.());
    shielded(() => this.options.onEnd?.());
  }

  fail(error: Error): void {
    this.interrupt(error);
    report(error, this.options);
    shielded(() => this.options.onEnd?.());
  }

  #noteStandstill(hasMoved: boolean): void {
    if (hasMoved) this.#endStandstill();
    if (this.#standstill || !this.#isLive || this.#waiting.length === 0) return;
    const standstill = { stop() {}, isTold: false };
    const wait = (waitedMs: number) => {
      standstill.stop = after(INQUIRY_MS, () => {
        wait(waitedMs + INQUIRY_MS);
        const seq = this.#newest?.seq ?? 0;
        this.onUnclear?.([...this.#edits.keys()].filter((edit) => edit.isIn(seq) === undefined));
        if (standstill.isTold || waitedMs + INQUIRY_MS < STANDSTILL_MS) return;
        standstill.isTold = true;
        const cause = new TidewellError(
          "unavailable",
          "an optimistic call that edits the watch has no answer",
        );
        shielded(() => this.options.onStatus?.(false, cause));
      });
    };
    this.#standstill = standstill;
    wait(0);
  }

  #endStandstill(): void {
    const { stop, isTold } = this.#standstill ?? {};
    this.#standstill = undefined;
    stop?.();
    if (isTold && this.#isLive) shielded(() => this.options.onStatus?.(true));
  }

  #stateAfter({ seq, reset, docs }: Update): Snapshot {
    const newest = this.#newest;
    if (!reset) return docs.length === 0 ? new Snapshot(seq, newest?.docs) : snapshotAt(seq, docs, newest);
    // A result's version is only the seq of its run.
    const given = this.isQuery ? docs.map((doc) => ({ ...doc, version: 0 })) : docs;
    return snapshotAt(
      seq,
      given.map((doc) => reusing(newest?.docs.get(doc.id), doc)),
    );
  }

  /** The space has been rolled back, so the seqs that are waited for may not come. */
  #forgetLostCommits(): void {
    [this.#waiting, this.#committed, this.#askedFor] = [[], undefined, 0];
    for (const edit of this.#edits.keys()) {
      if (edit.commitSeq === undefined) edit.absentThrough = 0;
      else this.#edits.delete(edit);
    }
  }

  /** Goes to the newest state of which it is known which edits it has. */
  #advance(haveEditsChanged = false): void {
    const [before, edits] = [this.#committed, [...this.#edits.keys()]];
    const unclear = this.#waiting.findIndex(({ seq }) => edits.some((edit) => edit.isIn(seq) === undefined));
    const state = this.#waiting.splice(0, unclear < 0 ? Infinity : unclear).at(-1) ?? before;
    if (!state) return void this.#noteStandstill(false);
    this.#committed = state;
    for (const edit of edits) if (edit.isIn(state.seq)) this.#edits.delete(edit);
    if (this.#edits.size < edits.length) this.onCommit?.();
    if (haveEditsChanged || this.#edits.size < edits.length || state.docs !== before?.docs)
      this.#show(state, this.#apply(state, [], [...this.#edits.keys()]));
    this.#noteStandstill(state !== before);
    const lacking = [...this.#edits.keys()].flatMap((edit) => edit.commitSeq ?? []);
    if (this.#edited.length > 0 || lacking.length > MOST_IDLE_EDITS) this.reach(Math.max(0, ...lacking));
    if (state === before || state !== this.#committed || !this.ask) return;
    this.onAdvance?.();
    if (state.seq !== before?.seq) shielded(() => this.options.onCurrent?.(state.seq));
  }

  #show(state: Snapshot, edited: Doc[]): void {
    const [old, wereEdited] = [this.#shown, this.#edited];
    this.#edited = edited;
    // What an edit has guessed right stays the same object.
    const committed = (this.isQuery ? [...state.docs.values()] : wereEdited).flatMap(
      ({ id }) => state.docs.get(id) ?? [],
    );
    const overlay = [...committed, ...edited].map((doc) => reusing(old?.docs.get(doc.id), doc));
    const next = overlay.length > 0 ? snapshotAt(state.seq, overlay, state) : state;
    if (this.#lack !== undefined || (old && haveSameDocs(old, next))) return;
    this.#shown = next;
    shielded(() => this.listener(next));
  }

  /** An edit that throws is dropped here. */
  #apply(state: Snapshot, edited: Doc[], edits: Edit[]): Doc[] {
    return edits.reduce((docs, edit) => {
      try {
        return applied(state, docs, this.#edits.get(edit) ?? []);
      } catch (error) {
        void Promise.reject(error);
        this.#edits.delete(edit);
        return docs;
      }
    }, edited);
  }
}

function haveSameDocs(old: Snapshot, next: Snapshot): boolean {
  if (old.docs.size !== next.docs.size) return false;
  for (const doc of next.docs.values()) if (!isEqual(old.docs.get(doc.id), doc)) return false;
  return true;
}

export function report(error: Error, options: WatchOptions): void {
  shielded(() => {
    if (!options.onError) throw error;
    options.onError(error);
  });
}

/** What an application's callback throws is reported as unhandled, and disturbs no other watch. */
export function shielded(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    void Promise.reject(error);
  }
}
