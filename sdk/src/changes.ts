// Change feeds.
import { UnavailableError } from "./errors.js";
import { checkedName } from "./names.js";
import type { CallOptions, Transport } from "./transport.js";

export interface Feed {
  name: string;
  /** Of the spaces' names. Empty for all. */
  prefix: string;
  /** How far a consumer may fall behind before it gets the state again. */
  keepMs: number;
}

/** A write or a deletion. Those of one commit are adjacent, in one page, and have the same `space` and `seq`. */
export interface DocumentChange<Value = unknown> {
  reset?: undefined;
  space: string;
  tenant: number;
  seq: number;
  id: string;
  /** `null` if it is `deleted`. */
  value: Value | null;
  deleted: boolean;
  /** Who wrote it, or posted the event that led to it. `null` if that was nobody, or several. */
  user: string | null;
  /** No write, but what the document held at `seq`. */
  state?: true;
}

/** Forget all documents of the space. Those that it has now follow. */
export interface SpaceReset {
  reset: true;
  space: string;
  tenant: number;
  seq: number;
}

/** Forget all that this cursor has given. The cluster may have lost spaces that it cannot name. */
export interface FeedReset {
  reset: true;
  space?: undefined;
}

export type Change<Value = unknown> = DocumentChange<Value> | SpaceReset | FeedReset;

export interface ChangePage<Value = unknown> {
  changes: Change<Value>[];
  /** Store it together with the changes, and give it as `after` to go on. */
  next: string;
  /** `false` if all that was committed before the page was asked for has now been given. */
  more: boolean;
}

export interface ChangesOptions extends CallOptions {
  /** The `next` of a page. Without it, the present state comes first, and `now` leaves out all before the first page. */
  after?: string | null;
  /** Only this share of the spaces, as in `2/4` for the second of four consumers. */
  part?: `${number}/${number}`;
  /** A page has about this size at most. The default and the most is 8 MiB. */
  bytes?: number;
  /**
   * Waits for new changes, through any outage, until `signal` aborts. Otherwise it ends once it is up to date.
   * The first page of `now` has only `timeoutMs`.
   */
  follow?: boolean;
  /** Hears why an attempt to follow has failed, before the next is made. */
  onOutage?: (error: UnavailableError) => void;
}

const WAIT_MS = 10_000;
const OPENING = /^\{"next":"([^"]+)","more":([tf])/;
const LONGEST_OPENING = 4 * 1024 * 1024;
/** A longer cursor goes into the body, since many proxies take no URL of 8 KiB. */
const LONGEST_IN_URL = 7000;

export const feedAt = (name: string): string => `/v1/feeds/${checkedName(name)}`;

export async function* pagesOf<Value>(
  transport: Transport,
  name: string,
  options: ChangesOptions,
): AsyncGenerator<ChangePage<Value>> {
  const { part = "", follow = false, signal, timeoutMs = transport.timeoutMs } = options;
  // A consumer that has lost its cursor would get the state with no reset, and keep what was deleted.
  if (options.after === "") throw new TypeError("`after` is empty: give a cursor, or leave it out");
  let wanted = new AbortController();
  /** Ends the requests that are under way. */
  const end = () => wanted.abort(signal?.reason);

  /** `onNext` gets the cursor of a page that has more, while the rest of that is on its way. */
  function ask(after: string, waitMs: number, onNext: (next: string) => void): Promise<ChangePage<Value>> {
    const isLong = after.length > LONGEST_IN_URL;
    const query = new URLSearchParams({
      ...(after && !isLong && { after }),
      part,
      bytes: `${options.bytes ?? ""}`,
      wait: `${waitMs / 1000}`,
    });
    const onStart = (text: string) => {
      const [, next, more] = OPENING.exec(text) ?? [];
      if (next && more === "t") onNext(next);
      return !next && text.length < LONGEST_OPENING;
    };
    const request = {
      path: `${feedAt(name)}/changes?${query}`,
      ...(isLong && { body: JSON.stringify({ after }) }),
      gives: "changes",
      waitMs,
      onStart,
      outlastsSlowLinks: true,
    };
    return transport.request(
      request,
      transport.terms({ timeoutMs: timeoutMs + waitMs, signal: wanted.signal }),
    );
  }

  /** `next` is known as soon as the page has begun, and `undefined` if it has no more. */
  function begin(after: string, waitMs: number) {
    let tell: (next?: string) => void = () => {};
    const next = new Promise<string | undefined>((resolve) => {
      tell = resolve;
    });
    const page = ask(after, waitMs, tell);
    const hasEnded = () => tell();
    page.then(hasEnded, hasEnded);
    return { after, page, next };
  }

  /** A page that was asked for in vain would share the link with it. */
  function beginAlone(after: string, waitMs: number) {
    end();
    if (!signal?.aborted) wanted = new AbortController();
    return begin(after, waitMs);
  }

  if (signal?.aborted) end();
  signal?.addEventListener("abort", end);
  try {
    const waitMs = follow ? WAIT_MS : 0;
    for (let [asked, isEarly] = [begin(options.after ?? "", 0), false]; ; ) {
      const next = await asked.next;
      const ahead = next === undefined ? undefined : begin(next, 0);
      let page: ChangePage<Value>;
      try {
        page = await asked.page;
        if (wanted.signal.aborted) throw wanted.signal.reason;
      } catch (error) {
        if (follow && signal?.aborted) return;
        // One that was asked for early may have run out of time while the application had the thread.
        if (!(follow || isEarly) || !(error instanceof UnavailableError)) throw error;
        // A later `now` would skip what has been committed meanwhile.
        if (asked.after === "now") throw error;
        if (!isEarly) options.onOutage?.(error);
        [asked, isEarly] = [beginAlone(asked.after, 0), false];
        continue;
      }
      yield page;
      if (!follow && !page.more) return;
      // A second attempt may have brought another page than the first had begun.
      [asked, isEarly] = ahead?.after === page.next ? [ahead, true] : [beginAlone(page.next, waitMs), false];
    }
  } finally {
    signal?.removeEventListener("abort", end);
    end();
  }
}
