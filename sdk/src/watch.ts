import { type Doc, type Snapshot, snapshotAt } from "./snapshot.js";

export interface Selection {
  ids?: readonly string[];
  prefixes?: readonly string[];
}

export interface WatchedQuery {
  program: string;
  query: string;
  args: unknown;
}

export interface WatchOptions {
  /** The watch has ended for good. Without this, the error is an unhandled rejection. */
  onError?(error: Error): void;
  /** `true` once it is current, and `false`, with the cause, each time that it has to start anew. */
  onStatus?(live: boolean, cause?: unknown): void;
}

export interface Update {
  seq: number;
  reset: boolean;
  docs: Doc[];
}

/** What one watcher has been shown, across connections. */
export class Watch {
  #shown: Snapshot | undefined;
  #isLive = false;

  constructor(
    /** What is watched, as JSON. */
    readonly subject: string,
    private readonly listener: (snapshot: Snapshot) => void,
    private readonly options: WatchOptions,
  ) {}

  get isLive(): boolean {
    return this.#isLive;
  }

  isAheadOf({ seq }: Update): boolean {
    return this.#shown !== undefined && seq < this.#shown.seq;
  }

  show({ seq, reset, docs }: Update): void {
    const shown = snapshotAt(seq, docs, reset ? undefined : this.#shown);
    const isNew = !this.#shown || !isSame(this.#shown, shown);
    this.#shown = shown;
    const wasLive = this.#isLive;
    this.#isLive = true;
    if (isNew) shielded(() => this.listener(shown));
    if (!wasLive) shielded(() => this.options.onStatus?.(true));
  }

  interrupt(cause: unknown): void {
    this.#isLive = false;
    shielded(() => this.options.onStatus?.(false, cause));
  }

  fail(error: Error): void {
    shielded(() => {
      if (!this.options.onError) throw error;
      this.options.onError(error);
    });
  }
}

/** A rollback may give a seq out again, for other values. */
function isSame(a: Snapshot, b: Snapshot): boolean {
  const text = (_: string, value: unknown) => (typeof value === "bigint" ? `${value}` : value);
  const entries = ({ docs }: Snapshot) => [...docs].sort(([x], [y]) => (x < y ? -1 : 1));
  return a.seq === b.seq && JSON.stringify(entries(a), text) === JSON.stringify(entries(b), text);
}

/** What an application's callback throws is reported as unhandled, and disturbs no other watch. */
function shielded(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    void Promise.reject(error);
  }
}
