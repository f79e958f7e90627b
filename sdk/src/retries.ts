// A client's retry budget, which grows and shrinks like a congestion window.
//
// While requests fail, only a few are repeated in each period, however many wait. Each final answer allows
// one more, so after an outage the number doubles from period to period.
import { now, type Stop } from "./timing.js";

const PERIOD_MS = 100;
const LEAST = 10;
const MOST = 10_000;

export class RetryBudget {
  readonly #waiting = new Set<() => void>();
  #allowed = LEAST;
  #spent = 0;
  #period: ReturnType<typeof setTimeout> | undefined;
  #periodEndsAt = 0;

  onAnswer(): void {
    this.#allowed = Math.min(this.#allowed + 1, MOST);
  }

  onFailure(): void {
    this.#allowed = Math.max(this.#allowed / 2, LEAST);
  }

  /** Waits for a turn, first come first served. Ends early, and quietly, when stopped. */
  take(stop: Stop): Promise<void> {
    return new Promise((resolve) => {
      this.#waiting.add(resolve);
      stop.listener = () => this.#waiting.delete(resolve) && resolve();
      if (this.#period === undefined) this.#release();
    });
  }

  #release(): void {
    if (now() >= this.#periodEndsAt) [this.#spent, this.#periodEndsAt] = [0, now() + PERIOD_MS];
    for (const resolve of this.#waiting) {
      if (this.#spent >= this.#allowed) break;
      this.#spent++;
      this.#waiting.delete(resolve);
      resolve();
    }
    const isDone = this.#waiting.size === 0;
    this.#period = isDone ? undefined : setTimeout(() => this.#release(), this.#periodEndsAt - now());
  }
}
