// Each request over HTTP takes a connection of its own, so only so many begin at once.
import { after, type Stop } from "./timing.js";

const AT_ONCE = 256;
/** One that takes longer gives up its place, so that slow ones do not stop the rest. */
const LONGEST_TURN_MS = 1000;

export class Turns {
  readonly #waiting = new Set<() => void>();
  #free = AT_ONCE;

  get areFull(): boolean {
    return this.#free === 0;
  }

  /** Runs `request` in its turn, first come first served. */
  inTurn<Result>(stop: Stop, request: () => Promise<Result>): Promise<Result> {
    return new Promise((resolve, reject) => {
      const begin = () => {
        let hasPlace = true;
        const leave = () => {
          if (!hasPlace) return;
          hasPlace = false;
          cancel();
          this.#free++;
          this.#admit();
        };
        const cancel = after(LONGEST_TURN_MS, leave);
        request().then(resolve, reject).then(leave);
      };
      stop.listener = (reason) => this.#waiting.delete(begin) && reject(reason);
      this.#waiting.add(begin);
      this.#admit();
    });
  }

  #admit(): void {
    const [begin] = this.#free > 0 ? this.#waiting : [];
    if (!begin) return;
    this.#waiting.delete(begin);
    this.#free--;
    begin();
  }
}
