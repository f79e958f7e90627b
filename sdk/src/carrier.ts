// Makes one attempt at a request: over HTTP while the client has little to do, and else over a shared link.
//
// A link costs a handshake and outlives its last request by a moment, so a client that makes a few
// requests is better off without. Reads always use HTTP, where a large answer holds up no other.

import { type Answer, verdictOf } from "./answers.js";
import { readText } from "./body.js";
import { parse } from "./json.js";
import { Link, REQUESTS_AT_ONCE } from "./link.js";
import { headersOf, newAborter } from "./platform.js";
import { openSocket, type WebSocketClass } from "./socket.js";
import { now, type Stop, within } from "./timing.js";
import type { Caller } from "./tokens.js";
import { Turns } from "./turns.js";
import { Uploads } from "./uploads.js";

export interface Request {
  /** Within the space, unless it starts with `/`. */
  path: string;
  method?: "DELETE" | "PUT";
  /** Makes it a POST, unless it has a method. */
  body?: string;
  key?: string;
  /** Present while the key is of the client's own making, and the application has not heard of it. */
  onNewKey?: ((key: string) => void) | undefined;
  traceparent?: string;
  /** How long the node may hold it until an event has finished. */
  waitMs?: number;
  /** In place of the one that the client keeps. */
  tenant?: number;
  asksForTenant?: boolean;
  /** A field that a node's answer has if it succeeds, and a proxy's page has not. The default is `seq`. */
  gives?: string;
  /** It is not sent until then. */
  after?: Promise<unknown>;
  /** Gets the text of an answer over HTTP so far, for as long as it asks for more. */
  onStart?: (text: string) => boolean;
  /** Its time begins again whenever more of a successful answer has come than ever before. */
  outlastsSlowLinks?: boolean;
}

export interface Attempt {
  url: string;
  token: string;
  /** Gives the token for a later copy, by when this one may have expired. */
  caller: Caller;
  tenant: number | undefined;
  patienceMs: number;
  /** No other node can then show that this one is silent. */
  isToOnlyUrl: boolean;
  /** Only an answer over HTTP has one. */
  needsDate: boolean;
  /** From here on it may take effect. A large body may be sent more than once. */
  onSent(): void;
  /** Its answer, or a piece of that, has come. */
  onLife(): void;
  /** So many characters of a successful answer over HTTP have come. */
  onProgress: ((length: number) => void) | undefined;
}

const FETCHES_BEFORE_SHARING = 4;
const LINKS_TO_A_NODE = 4;
export const LONGEST_SHARED_BODY = 32 * 1024;
const LARGE_BODY = 16 * 1024;
/** In characters a millisecond. */
const SLOWEST_LINK = 7;
/** Where HTTP gets through and a WebSocket does not, as behind some proxies, the next is tried after this long. */
const RETRY_SHARING_MS = 30_000;

export class Carrier {
  readonly #links = new Set<Link>();
  readonly #uploads = new Uploads();
  /** Of requests that would share a link if they could. */
  readonly #unshared = new Turns();
  #fetches = 0;
  /** The nodes to which a link has just failed. The next answer over HTTP tells whether they are only down. */
  readonly #unlinkable = new Set<string>();
  #mayShareAt = 0;

  constructor(
    private readonly space: string,
    private readonly send: typeof fetch,
    private readonly Socket: WebSocketClass | undefined,
  ) {}

  attempt(request: Request, attempt: Attempt, stop: Stop): Promise<Answer> {
    const { path, body, key, waitMs } = request;
    const query = waitMs === undefined ? "" : `?wait=${(waitMs / 1000).toFixed(3)}`;
    const target = path.startsWith("/") ? path : `/v1/spaces/${this.space}/${path}${query}`;
    const method = request.method ?? (body === undefined ? "GET" : "POST");
    const isSmall = (key !== undefined || waitMs !== undefined) && (body ?? "").length <= LONGEST_SHARED_BODY;
    const needsHttp = attempt.needsDate || attempt.caller.firstClaimsBeside(attempt.token) !== undefined;
    const link = isSmall && !needsHttp && this.#linkFor(attempt);
    const fetch = () => this.#fetch(method, target, request, attempt, stop);
    if (!link) return isSmall ? this.#unshared.inTurn(stop, fetch) : fetch();
    const more = (key ? `,"key":${JSON.stringify(key)}` : "") + (body ? `,"body":${body}` : "");
    const tenant = attempt.tenant === undefined ? "" : `,"tenant":${attempt.tenant}`;
    const trace = request.traceparent ? `,"traceparent":${JSON.stringify(request.traceparent)}` : "";
    const fields = `"method":"${method}","path":${JSON.stringify(target)}${tenant}${trace}${more}`;
    const answer = link.ask({ fields, patienceMs: attempt.patienceMs, onSent: attempt.onSent }, stop);
    answer.then(attempt.onLife, () => {});
    return answer;
  }

  closeIdleLinks(): void {
    for (const link of this.#links) link.closeIfIdle();
  }

  #linkFor({ url, token }: Attempt): Link | undefined {
    const full = [];
    for (const link of this.#links) {
      if (link.url !== url || link.token !== token || link.isRetired) continue;
      if (link.load < REQUESTS_AT_ONCE) return link;
      full.push(link);
    }
    if (full.length === LINKS_TO_A_NODE) return full.reduce((a, b) => (a.load <= b.load ? a : b));
    const isBusy = full.length > 0 || this.#fetches >= FETCHES_BEFORE_SHARING;
    if (!this.Socket || !isBusy || now() < this.#mayShareAt) return undefined;
    try {
      const link = new Link(url, token, openSocket(this.Socket, url), (wasInVain) => {
        this.#links.delete(link);
        // Behind a balancer, one node may be down.
        const works = [...this.#links].some((it) => it.url === url && it.isAdmitted);
        if (wasInVain && !works) this.#unlinkable.add(url);
      });
      this.#links.add(link);
      return link;
    } catch {
      // A page's security policy may forbid WebSockets.
      this.#mayShareAt = now() + RETRY_SHARING_MS;
      return undefined;
    }
  }

  async #fetch(
    method: string,
    target: string,
    { body, key, traceparent, gives, onStart }: Request,
    attempt: Attempt,
    stop: Stop,
  ) {
    const { send } = this;
    const fields = {
      ...(key && { "idempotency-key": key }),
      ...(traceparent && { traceparent }),
      ...(attempt.tenant !== undefined && { "tidewell-tenant": `${attempt.tenant}` }),
    };
    let copies = 0;
    const exchange = async (stop: Stop, renew: () => void): Promise<Answer> => {
      const token = copies++ === 0 ? attempt.token : (await attempt.caller.token()).text;
      stop.throwIfStopped();
      const first = attempt.caller.firstClaimsBeside(token);
      const headers = headersOf({
        authorization: `Bearer ${token}`,
        ...(first && { "tidewell-first-claims": first }),
        ...fields,
      });
      const controller = newAborter();
      const { signal } = controller;
      stop.listener = (reason) => controller.abort(reason);
      attempt.onSent();
      const response = await send(attempt.url + target, { method, headers, body, signal });
      let [text, listener] = ["", onStart];
      await readText(response, (piece) => {
        stop.throwIfStopped();
        text += piece;
        if (listener && !listener(text)) listener = undefined;
        renew();
        attempt.onLife();
        if (response.ok) attempt.onProgress?.(text.length);
      });
      const isJson = response.headers.get("content-type")?.startsWith("application/json");
      return {
        status: response.status,
        body: isJson ? parse(text) : undefined,
        leader: response.headers.get("tidewell-leader") ?? undefined,
        retryAfterMs: Number(response.headers.get("retry-after")) * 1000 || 0,
        date: response.headers.get("date") ?? "",
      };
    };
    this.#fetches++;
    let isUp = false;
    try {
      const { length } = body ?? "";
      const answer = await (length < LARGE_BODY
        ? within(attempt.patienceMs, stop, exchange)
        : this.#uploads.carry(
            attempt.patienceMs + length / SLOWEST_LINK,
            stop,
            exchange,
            (it) => isConclusive(it, gives),
            attempt.isToOnlyUrl,
          ));
      isUp = answer.status < 500;
      return answer;
    } finally {
      this.#fetches--;
      if (this.#unlinkable.delete(attempt.url) && isUp) this.#mayShareAt = now() + RETRY_SHARING_MS;
    }
  }
}

/** The others can come at once, and say nothing of a copy that is still on its way. */
function isConclusive(answer: Answer, gives: string | undefined): boolean {
  return verdictOf(answer, gives) !== "open" && answer.status !== 401;
}
