// Tells a silent node from a slow link or a slow handler. The command and the benchmarks follow the same rule.
//
// No clock can tell them apart, so nodes are compared. One that is awaited and has been quiet is asked for
// `/healthz`. If that takes long too, it is asked again together with a few others, and is silent if they answer
// and it does not. A slow handler's node answers, and a slow link delays all of them.
import type { Network } from "./channel.js";
import type { Nodes } from "./nodes.js";
import { hasFewConnections, newAborter } from "./platform.js";
import { knock } from "./socket.js";
import { after, LOST_MS, now, Stop } from "./timing.js";

const QUIET_MS = 500;
/** For the first question, and after another node has answered the second. */
const GRACE_MS = 200;
/** A zone may have fallen silent with it. */
const WITNESSES = 3;
/** Uploads may keep all questions but a WebSocket out, and Chrome holds a new one back for up to 5 s. */
const MORE_GRACE_FOR_UPLOADS_MS = 6000;

const CONNECTIONS_OF_A_BROWSER = 6;

export class SilenceError extends Error {}

interface Waiter {
  onSilence(error: Error): void;
  isBrowsersUpload: boolean;
}

/** All that a client awaits of one node. */
interface Vigil {
  waiters: Set<Waiter>;
  heardAt: number;
  endInquiry?: (() => void) | undefined;
}

export class Lookout {
  readonly #vigils = new Map<string, Vigil>();
  readonly #swept = new Set<string>();

  constructor(
    private readonly nodes: Nodes,
    private readonly network: Network,
  ) {}

  /** Anything has come from the node. */
  hear(url: string): void {
    const vigil = this.#vigils.get(url);
    if (!vigil) return;
    vigil.heardAt = now();
    vigil.endInquiry?.();
  }

  /** Awaits a node that may rest for `restMs` between its messages. Returns a function that ends that. */
  await(
    url: string,
    restMs: number,
    onSilence: (error: Error) => void,
    isBrowsersUpload = false,
  ): () => void {
    if (this.nodes.count === 1) return () => {};
    const vigil: Vigil = this.#vigils.get(url) ?? { waiters: new Set(), heardAt: -Infinity };
    const [waiter, limitMs] = [{ onSilence, isBrowsersUpload }, restMs + QUIET_MS];
    const look = () => {
      const leftMs = limitMs - (now() - vigil.heardAt);
      if (leftMs <= 0 && !vigil.endInquiry) this.#inquire(url, vigil);
      cancel = after(leftMs > 0 ? leftMs : QUIET_MS, look);
    };
    let cancel = after(limitMs, look);
    this.#vigils.set(url, vigil);
    vigil.waiters.add(waiter);
    return () => {
      cancel();
      vigil.waiters.delete(waiter);
      if (vigil.waiters.size === 0) vigil.endInquiry?.();
    };
  }

  /** Runs `work`, which is stopped when `outer` is, or with a `SilenceError`. */
  async during<Result>(
    url: string,
    outer: Stop,
    work: (stop: Stop) => Promise<Result>,
    isBrowsersUpload = false,
  ): Promise<Result> {
    const inner = new Stop();
    outer.listener = (reason) => inner.stop(reason);
    const end = this.await(url, 0, outer.listener, isBrowsersUpload);
    try {
      return await work(inner);
    } finally {
      end();
    }
  }

  /**
   * A connection has died unseen, and so may a browser's idle ones have. Each would cost an attempt, so questions use
   * them all up at once.
   */
  sweep(url: string): void {
    if (!hasFewConnections() || this.#swept.has(url)) return;
    const [{ fetch }, aborter] = [this.network, newAborter()];
    const ask = async () =>
      (await fetch(`${url}/healthz`, { signal: aborter.signal, cache: "no-store" })).text();
    this.#swept.add(url);
    const cancel = after(LOST_MS, () => aborter.abort());
    void Promise.allSettled(Array.from({ length: CONNECTIONS_OF_A_BROWSER }, ask)).then(() => {
      cancel();
      this.#swept.delete(url);
    });
  }

  #inquire(url: string, vigil: Vigil): void {
    const [{ fetch, Socket }, aborter] = [this.network, newAborter()];
    const endings = [() => aborter.abort()];
    const end = () => {
      vigil.endInquiry = undefined;
      for (const ending of endings.splice(0)) ending();
    };
    const ask = async (url: string, onAnswer: () => void) => {
      try {
        const response = await fetch(`${url}/healthz`, { signal: aborter.signal });
        await response.text();
        // A proxy answers for a node that is gone.
        if (response.status < 500 && vigil.endInquiry === end) onAnswer();
      } catch {
        // That is no answer.
      }
    };
    const onLife = () => this.hear(url);
    const condemn = (witness: string, evenUploads: boolean) => {
      const leaving = [...vigil.waiters].filter((waiter) => evenUploads || !waiter.isBrowsersUpload);
      if (leaving.length === vigil.waiters.size) end();
      else {
        cancelLimit();
        endings.push(after(MORE_GRACE_FOR_UPLOADS_MS, () => condemn(witness, true)));
      }
      this.nodes.replace(url, witness);
      const error = new SilenceError(`the node is silent, and ${witness} is not`);
      for (const { onSilence } of leaving) onSilence(error);
    };
    const compare = () => {
      const askedAt = now();
      void ask(url, onLife);
      // Other tabs may hold all of a browser's connections to the node, but a WebSocket needs none of those.
      if (Socket && hasFewConnections()) endings.push(knock(Socket, url, onLife));
      for (const witness of this.nodes.others(url, WITNESSES)) {
        const graceMs = () => GRACE_MS + 2 * (now() - askedAt);
        void ask(witness, () => endings.push(after(graceMs(), () => condemn(witness, false))));
      }
    };
    vigil.endInquiry = end;
    const cancelLimit = after(LOST_MS, end);
    endings.push(after(GRACE_MS, compare), cancelLimit);
    void ask(url, onLife);
  }
}
