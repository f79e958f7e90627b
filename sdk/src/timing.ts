/** A node gives up by itself after about 5 s. So what is this much overdue was lost on its way. */
export const LOST_MS = 7000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;
/** A timer that is set for longer fires at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

export class TimeoutError extends Error {
  override name = "TimeoutError";
}

/** For spans of time. The wall clock may be set back. */
export const now = (): number => (globalThis.performance ?? Date).now();

/** Calls `action` after `ms`, unless the function that it returns is called first. */
export function after(ms: number, action: () => void): () => void {
  const timer = setTimeout(action, Math.max(0, Math.min(ms, LONGEST_TIMER_MS)));
  return () => clearTimeout(timer);
}

/** The pause after that many failures in a row. It varies, so that clients do not return in step. */
export function backoffMs(failures: number): number {
  return Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
}

/** Like an `AbortSignal` with one listener. Making a real one costs as much as all else that a post needs. */
export class Stop {
  /** Belongs to whatever is being awaited. */
  listener: ((reason: unknown) => void) | undefined;
  #stopped: { reason: unknown } | undefined;

  get isStopped(): boolean {
    return this.#stopped !== undefined;
  }

  stop(reason: unknown): void {
    this.#stopped = { reason };
    this.listener?.(reason);
  }

  throwIfStopped(): void {
    if (this.#stopped) throw this.#stopped.reason;
  }
}

/** Runs `work`, which is stopped after `ms`, or when `outer` is. It then throws at once. `renew` starts the time again. */
export function within<Result>(
  ms: number,
  outer: Stop,
  work: (stop: Stop, renew: () => void) => Promise<Result>,
): Promise<Result> {
  return new Promise((resolve, reject) => {
    outer.throwIfStopped();
    const inner = new Stop();
    const end = (reason: unknown) => {
      cancel();
      reject(reason);
      inner.stop(reason);
    };
    const start = () => after(ms, () => end(new TimeoutError("timed out")));
    let cancel = start();
    outer.listener = end;
    const renew = () => {
      cancel();
      cancel = start();
    };
    work(inner, renew).then(
      (result) => {
        cancel();
        resolve(result);
      },
      (error) => {
        cancel();
        reject(error);
      },
    );
  });
}

/** Ends early, and quietly, when stopped. */
export function sleep(ms: number, stop: Stop): Promise<void> {
  return within(ms, stop, () => new Promise<void>(() => {})).catch(() => {});
}
