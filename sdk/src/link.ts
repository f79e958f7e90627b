// A WebSocket that many requests share. Those of one turn of the event loop go together.
//
// A link has one node and one token. It sends nothing until the token is accepted, so a failure before
// that leaves no outcome open. It closes soon after its last answer, and so keeps no process alive.
import type { Answer } from "./answers.js";
import { parse } from "./json.js";
import { answerOfClose, BAD_TOKEN, DOUBTED_TOKEN, hangUp, type WebSocketClass } from "./socket.js";
import { type Stop, TimeoutError } from "./timing.js";

export interface Errand {
  /** The request's fields as JSON, without an id and braces. */
  fields: string;
  /** How long the node may be silent before it answers. */
  patienceMs: number;
  /** From here on it may take effect. */
  onSent(): void;
}

interface Asked {
  id: number;
  errand: Errand;
  resolve(answer: Answer): void;
  reject(error: Error): void;
}

/** A node's limit for one WebSocket, and for one array. */
export const REQUESTS_AT_ONCE = 1024;
/** A node answers nothing of a message until it is whole, so on a slow link a long one looks like silence. */
const MESSAGE_LENGTH = 16 * 1024;
/** Time is counted in ticks, so that a process that was itself held up blames no node. */
const TICK_MS = 250;
const IDLE_MS = 500;
const CONNECT_MS = 3000;
const SILENT = "the node is silent";

export class Link {
  isAdmitted = false;
  /** Its node has answered 503. Behind a balancer, only a new link can reach another. */
  isRetired = false;
  readonly #socket: InstanceType<WebSocketClass>;
  readonly #unsent = new Set<Asked>();
  readonly #sent = new Map<number, Asked>();
  readonly #cancelled: number[] = [];
  readonly #ticker = setInterval(() => this.#tick(), TICK_MS);
  #lastId = 0;
  #quietMs = 0;
  #isFlushDue = false;
  #hasEnded = false;

  /** `onEnd` is told whether the link failed without ever reaching a node. */
  constructor(
    readonly url: string,
    readonly token: string,
    socket: InstanceType<WebSocketClass>,
    private readonly onEnd: (wasInVain: boolean) => void,
  ) {
    this.#socket = socket;
    this.#socket.onopen = () => this.#socket.send(JSON.stringify({ id: 0, token }));
    this.#socket.onmessage = ({ data }: { data: string }) => {
      try {
        this.#receive(data);
      } catch {
        this.#fail("the WebSocket carried what no node sends");
      }
    };
    this.#socket.onerror = () => this.#fail("the WebSocket failed");
    this.#socket.onclose = ({ code, reason }: { code: number; reason: string }) => {
      if (code !== BAD_TOKEN && code !== DOUBTED_TOKEN)
        return this.#fail(`the WebSocket closed with ${code} ${reason}`);
      for (const { resolve } of this.#unsent) resolve(answerOfClose(code, reason));
      this.#end(reason, false);
    };
  }

  /** The requests that have no answer yet. */
  get load(): number {
    return this.#unsent.size + this.#sent.size;
  }

  ask(errand: Errand, stop: Stop): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const asked = { id: ++this.#lastId, errand, resolve, reject };
      if (this.load === 0 && this.isAdmitted) this.#quietMs = 0;
      this.#unsent.add(asked);
      this.#flushSoon();
      stop.listener = (reason) => {
        this.#unsent.delete(asked);
        if (this.#sent.delete(asked.id)) this.#cancelled.push(asked.id);
        this.#flushSoon();
        reject(reason);
      };
    });
  }

  closeIfIdle(): void {
    if (this.load === 0) this.#end("the link was idle", false);
  }

  #flushSoon(): void {
    if (this.#isFlushDue || !this.isAdmitted) return;
    this.#isFlushDue = true;
    setTimeout(() => this.#flush());
  }

  #flush(): void {
    this.#isFlushDue = false;
    if (this.#hasEnded) return;
    const cancels = this.#cancelled.splice(0).map((id) => ({ id, cancel: true }));
    if (cancels.length > 0) this.#socket.send(JSON.stringify(cancels));
    let text = "";
    for (const asked of this.#unsent) {
      if (this.#sent.size === REQUESTS_AT_ONCE) break;
      this.#unsent.delete(asked);
      this.#sent.set(asked.id, asked);
      asked.errand.onSent();
      text += `${text ? "," : "["}{"id":${asked.id},${asked.errand.fields}}`;
      if (text.length < MESSAGE_LENGTH) continue;
      this.#socket.send(`${text}]`);
      text = "";
    }
    if (text) this.#socket.send(`${text}]`);
  }

  #receive(text: string): void {
    this.#quietMs = 0;
    const message = parse(text);
    for (const answer of Array.isArray(message) ? message : [message]) {
      if (answer.id === 0) this.isAdmitted = true;
      this.isRetired ||= answer.status === 503;
      this.#sent.get(answer.id)?.resolve(answer);
      this.#sent.delete(answer.id);
    }
    if (this.#unsent.size > 0) this.#flushSoon();
  }

  #tick(): void {
    this.#quietMs += TICK_MS;
    const [oldest] = this.#sent.values();
    const patienceMs = this.isAdmitted ? oldest?.errand.patienceMs : CONNECT_MS;
    if (this.#quietMs > (patienceMs ?? Infinity)) this.#fail(SILENT);
    else if (this.#quietMs >= IDLE_MS) this.closeIfIdle();
  }

  #fail(problem: string): void {
    this.#end(problem, !this.isAdmitted);
  }

  #end(problem: string, wasInVain: boolean): void {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    clearInterval(this.#ticker);
    this.onEnd(wasInVain);
    // As over HTTP, a timeout gives the next attempt more time.
    const isTimeout = problem === SILENT && this.isAdmitted;
    const error = isTimeout ? new TimeoutError(problem) : new Error(problem);
    for (const { reject } of [...this.#sent.values(), ...this.#unsent]) reject(error);
    hangUp(this.#socket);
  }
}
