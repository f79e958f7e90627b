// The HTTP API of the node that served this page.
import { nodeUrl } from "./address.js";
import { parse } from "./json.js";
import { learnNodes, noteAnswer, noteLife, noteRefusedToken, noteSilence } from "./reach.js";

export type Problem = { code: string; message: string; stack?: string; retryable?: boolean };
export type Doc = { id: string; version: number; value?: unknown; error?: Problem };

export class ApiError extends Error {
  readonly code: string;
  readonly isRetryable: boolean;

  constructor({ code, message, retryable = false }: Problem) {
    super(message);
    this.code = code;
    this.isRetryable = retryable;
  }
}

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A node that works answers within this, if only to say that it has given up, which it does after 5 s. */
const ANSWER_MS = 7000;

/** `signal` ends its requests when their view is left. */
export class Api {
  constructor(
    readonly token: string,
    readonly signal: AbortSignal,
    private readonly tenant?: string,
  ) {}

  until(signal: AbortSignal): Api {
    return new Api(this.token, AbortSignal.any([this.signal, signal]), this.tenant);
  }

  /** No header can carry such a token, which `fetch` would report as it does a node that is down. */
  checkToken(): void {
    if (!/[^ -~]/.test(this.token)) return;
    const message = "the token has a character that no token has, such as a curly quote";
    throw new ApiError({ code: "unauthorized", message });
  }

  /** For writes by an event's id, which no other tenant of the name can have. */
  async forPresentTenant(space: string): Promise<Api> {
    return new Api(this.token, this.signal, `${JSON.parse(await this.send("GET", space)).tenant}`);
  }

  /** The body of the answer. The time starts again with each piece of it. */
  async send(method: string, path: string, timeoutMs = ANSWER_MS): Promise<string> {
    this.checkToken();
    const headers = {
      authorization: `Bearer ${this.token}`,
      ...(this.tenant && { "tidewell-tenant": this.tenant }),
    };
    const silence = new AbortController();
    const { signal } = this.until(silence.signal);
    const wait = () => setTimeout(() => silence.abort(new DOMException("silent", "TimeoutError")), timeoutMs);
    let timer = wait();
    try {
      const response = await fetch(nodeUrl() + path, { method, headers, signal, cache: "no-store" });
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      let text = "";
      for (let piece = await reader?.read(); piece && !piece.done; piece = await reader?.read()) {
        text += piece.value;
        clearTimeout(timer);
        timer = wait();
      }
      const [answer, leader] = [
        checkedAnswer(method, response, text),
        response.headers.get("tidewell-leader"),
      ];
      if (leader) learnNodes([leader]);
      noteAnswer();
      return answer;
    } catch (error) {
      if (error instanceof ApiError) (error.code === "unauthorized" ? noteRefusedToken : noteAnswer)();
      else if (!this.signal.aborted && timeoutMs >= ANSWER_MS) noteSilence();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  async get<Body>(path: string): Promise<Body> {
    return parse(await this.send("GET", path));
  }
}

const PROBE_MS = 2500;

/** Notices a silent node in any view, however seldom that asks. */
export async function followNode(api: Api): Promise<void> {
  for (await pause(PROBE_MS / 2); !api.signal.aborted; await pause(PROBE_MS / 2)) {
    const signal = AbortSignal.any([api.signal, AbortSignal.timeout(PROBE_MS)]);
    await fetch(`${nodeUrl()}/healthz`, { signal, cache: "no-store" }).then(
      (response) => (response.ok ? noteLife() : noteSilence()),
      () => api.signal.aborted || noteSilence(),
    );
  }
}

/** Only such text goes into a path. Escapes would not do: a proxy may decode them, and then resolve `..`. */
export const isEventId = (text: string) => /^(\w[\w.-]*~){1,2}[\w-]+$/.test(text);

/** A proxy's own page may have any status, whatever the node has done. */
function checkedAnswer(method: string, { ok, status, headers }: Response, text: string): string {
  const [isJson, isRead] = [headers.get("content-type")?.startsWith("application/json"), method === "GET"];
  if (isJson && ok && (isRead || JSON.parse(text)?.seq !== undefined)) return text;
  const error = isJson && !ok && JSON.parse(text)?.error;
  if (typeof error?.retryable === "boolean") throw new ApiError(error);
  throw new Error(`HTTP ${status}, not from tidewell`);
}
