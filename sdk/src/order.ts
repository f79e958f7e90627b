// The order of a client's optimistic calls. A program runs its events as they were accepted, but programs do not
// wait for each other. So a call is sent once the earlier ones to its program are accepted, and all others have ended.

export interface Turn {
  /** Absent if the call can go at once. */
  comes: Promise<unknown> | undefined;
  onAccepted(): void;
  /** The event has finished, or will never run. Call it once. */
  onEnd(): void;
}

export class Order {
  /** Both promises also cover all earlier calls. */
  #last: { program: string; accepted: Promise<unknown>; ended: Promise<unknown> } | undefined;
  #unended = 0;

  join(program: string): Turn {
    const last = this.#last;
    const comes = last?.program === program ? last.accepted : last?.ended;
    const [[accepted, onAccepted], [ended, onEnded]] = [latchBehind(comes), latchBehind(last?.ended)];
    this.#last = { program, accepted, ended };
    this.#unended++;
    const onEnd = () => {
      onAccepted();
      onEnded();
      if (--this.#unended === 0) this.#last = undefined;
    };
    return { comes, onAccepted, onEnd };
  }
}

function latchBehind(earlier: Promise<unknown> | undefined): [Promise<unknown>, () => void] {
  let open = () => {};
  const opened = new Promise((resolve) => {
    open = () => resolve(earlier);
  });
  return [opened, open];
}
