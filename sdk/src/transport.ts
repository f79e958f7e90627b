// Requests over HTTP, repeated from node to node.
//
// Every request is a read or carries an idempotency key, so repeating it is always safe. A
// `RequestError` promises that nothing changed, so once an attempt has gone unanswered, a refusal
// that was made without looking at the key is reported as an unknown outcome instead.
import type { Untyped } from "./context.js";
import { RequestError, UnavailableError } from "./errors.js";
import { parse } from "./json.js";
import type { Nodes } from "./nodes.js";
import { refusal } from "./refusal.js";
import { backoffMs, sleep, within } from "./timing.js";
import type { Tokens } from "./tokens.js";

export interface CallOptions {
  /** How long to keep trying. The default is the client's. */
  timeoutMs?: number;
  /** Stops the trying. What has been sent may still take effect. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** Under one key a request takes effect once, however often it is made. The default is a new UUIDv7. */
  key?: string;
}

export interface Request {
  /** Within the space. */
  path: string;
  /** Makes it a POST. */
  body?: string;
  key?: string;
  /** How long the node may hold it until an event has finished. */
  waitMs?: number;
}

interface Answer {
  status: number;
  body: Untyped;
  retryAfterMs: number;
}

/** A node gives up by itself after about 5 s. Each attempt that times out doubles this. */
const FIRST_ATTEMPT_MS = 7000;
/** Refusals that the key's record settles, so that an earlier attempt which arrives late gets them too. */
const SETTLED_BY_KEY = ["version_mismatch", "key_reused"];

export class Transport {
  constructor(
    private readonly nodes: Nodes,
    private readonly tokens: Tokens,
    private readonly space: string,
    private readonly send: typeof fetch,
  ) {}

  /** The body of the final answer. */
  async request(request: Request, deadline: number, signal: AbortSignal | undefined): Promise<Untyped> {
    const trail: Trail = { unanswered: false };
    try {
      return await within(deadline - Date.now(), signal, (signal) => this.#repeat(request, trail, signal));
    } catch (error) {
      if (signal?.aborted && !trail.unanswered) throw error;
      if (isTimeout(error)) throw new UnavailableError(request.key, trail.failure ?? error);
      const isFinal = error instanceof RequestError && SETTLED_BY_KEY.includes(error.code);
      if (isFinal || !trail.unanswered || request.key === undefined) throw error;
      throw new UnavailableError(request.key, error);
    }
  }

  async #repeat(request: Request, trail: Trail, signal: AbortSignal): Promise<Untyped> {
    let attemptMs = FIRST_ATTEMPT_MS;
    let renewed = false;
    for (let failures = 0; ; failures++) {
      const token = (await this.tokens.get()).text;
      const headers = headersOf(request, token);
      signal.throwIfAborted();
      const url = this.nodes.current;
      const wasUnanswered = trail.unanswered;
      trail.unanswered = true;
      const answer = await within(attemptMs + (request.waitMs ?? 0), signal, (signal) =>
        this.#attempt(url, request, headers, signal),
      ).catch((error) => {
        if (isTimeout(error)) attemptMs *= 2;
        trail.failure = new Error(`${url}: ${error.cause?.message ?? error.message}`, { cause: error });
      });
      if (answer?.body && (answer.status < 300 || answer.body.status === "failed")) return answer.body;
      if (answer && !leavesOpen(answer)) {
        trail.unanswered = wasUnanswered;
        if (answer.status !== 401 || renewed || !this.tokens.discard(token)) {
          throw refusal(answer.status, answer.body?.error);
        }
        renewed = true;
        continue;
      }
      if (answer) trail.failure = refusal(answer.status, answer.body?.error);
      renewed = false;
      this.nodes.leave(url);
      await sleep(backoffMs(failures) + (answer?.status === 429 ? answer.retryAfterMs : 0), signal);
      signal.throwIfAborted();
    }
  }

  async #attempt(url: string, request: Request, headers: Headers, signal: AbortSignal): Promise<Answer> {
    const { send, space } = this;
    const { path, body, waitMs } = request;
    const query = waitMs === undefined ? "" : `?wait=${(waitMs / 1000).toFixed(3)}`;
    const method = body === undefined ? "GET" : "POST";
    const response = await send(`${url}/v1/spaces/${space}/${path}${query}`, {
      method,
      headers,
      body,
      signal,
    });
    const text = await response.text();
    const isJson = response.headers.get("content-type")?.startsWith("application/json");
    const retryAfterMs = Number(response.headers.get("retry-after")) * 1000 || 0;
    return { status: response.status, body: isJson ? parse(text) : undefined, retryAfterMs };
  }
}

/** What the attempts so far have left open. */
interface Trail {
  unanswered: boolean;
  failure?: unknown;
}

function headersOf({ key }: Request, token: string): Headers {
  // Headers are trimmed and sent as Latin-1, which could make two keys one.
  if (key !== undefined && !/^[!-~]+$/.test(key)) {
    throw new TypeError(`the key ${JSON.stringify(key)} must be ASCII, without spaces`);
  }
  return new Headers({ authorization: `Bearer ${token}`, ...(key && { "idempotency-key": key }) });
}

/** Whether the request may have taken effect or not. A proxy's failures count too. */
function leavesOpen({ status, body }: Answer): boolean {
  return body?.error?.retryable ?? (status === 408 || status === 429 || status >= 500);
}

function isTimeout(error: unknown): boolean {
  return error instanceof DOMException && error.name === "TimeoutError";
}
