// Requests with large bodies.
import type { Nodes } from "./nodes.js";
import { after, LOST_MS, Stop, within } from "./timing.js";

/** A browser has six connections to a node. If uploads took them all, every other request would wait. */
const UPLOADS_TO_A_NODE = 4;

/** A body that a slow link needs long for gets one short try on another connection, which a fast link carries. */
const TRIAL = { afterMs: LOST_MS + 3000, forMs: 5000 };

/** By node. All of a page's clients share its connections. */
const underWay = new Map<string, number>();
const waiting = new Set<() => boolean>();

export interface Place {
  url: string;
  leave(): void;
}

/** Waits for a place at whichever node is then the current one. */
export function placeForUpload(nodes: Nodes, stop: Stop): Promise<Place> {
  return new Promise((resolve, reject) => {
    const enter = () => {
      const url = nodes.current;
      const count = (step: number) => underWay.set(url, (underWay.get(url) ?? 0) + step);
      if (underWay.get(url) === UPLOADS_TO_A_NODE) return false;
      count(1);
      let hasLeft = false;
      const leave = () => {
        if (hasLeft) return;
        hasLeft = true;
        count(-1);
        // By then a node that has failed this upload has been left.
        setTimeout(admit);
      };
      resolve({ url, leave });
      return true;
    };
    stop.listener = (reason) => waiting.delete(enter) && reject(reason);
    waiting.add(enter);
    admit();
  });
}

function admit(): void {
  for (const enter of waiting) if (enter()) waiting.delete(enter);
}

/**
 * `fetch` does not tell how far an upload has got, so a slow link looks like a connection that has died beside a
 * healthy node. An upload that is overdue is therefore never cut off. It is sent a second time, and the first
 * answer counts. Only one has such a double at a time, until one is overtaken by its own.
 */
export class Uploads {
  /** For each, what begins its double. */
  readonly #overdue = new Set<() => void>();

  /** A double's answer is passed over unless it `counts`. `mayTry` allows a trial. */
  carry<Result>(
    patienceMs: number,
    outer: Stop,
    send: (stop: Stop, renew: () => void) => Promise<Result>,
    counts: (result: Result) => boolean,
    mayTry: boolean,
  ): Promise<Result> {
    const [first, second] = [new Stop(), new Stop()];
    let [cancel, double, hasDouble] = [() => {}, () => {}, false];
    return new Promise<Result>((resolve, reject) => {
      outer.throwIfStopped();
      outer.listener = reject;
      const overtake = async (stop: Stop, renew: () => void) => {
        const result = await send(stop, renew).catch(() => undefined);
        if (!result || !counts(result)) return new Promise<void>(() => {});
        resolve(result);
        second.stop(undefined);
        for (const other of this.#overdue) other();
      };
      double = async () => {
        if (hasDouble) return;
        hasDouble = true;
        for (let ms = patienceMs; !second.isStopped; ms *= 2)
          await within(ms, second, overtake).catch(() => {});
      };
      const trial = () => within(TRIAL.forMs, second, overtake).catch(() => {});
      const renew = () => {
        cancel();
        const timers = [after(patienceMs, () => this.#overdue.add(double) && this.#doubleOldest())];
        if (mayTry && patienceMs > TRIAL.afterMs + TRIAL.forMs) timers.push(after(TRIAL.afterMs, trial));
        cancel = () => {
          for (const end of timers) end();
        };
      };
      renew();
      send(first, renew).then(resolve, reject);
    }).finally(() => {
      cancel();
      for (const copy of [first, second]) copy.stop(undefined);
      // Those that end with it have done so by then.
      if (this.#overdue.delete(double)) setTimeout(() => this.#doubleOldest());
    });
  }

  #doubleOldest(): void {
    const [double] = this.#overdue;
    double?.();
  }
}
