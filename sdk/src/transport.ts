// Requests, repeated from node to node.
//
// Every request is a read or carries an idempotency key, so repeating it is always safe. A
// refusal says that a write changed nothing only if it is stored under the key. Once an attempt is known
// to have gone unanswered, any other is reported as an unknown outcome instead. That also holds for this
// client's other calls under the same key.

import { type Answer, hasExpiredOnTheWay, mayFindRoomLater, verdictOf } from "./answers.js";
import { type Carrier, LONGEST_SHARED_BODY, type Request } from "./carrier.js";
import type { Untyped } from "./context.js";
import { RequestError, UnavailableError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import { hasFewConnections, newKey } from "./platform.js";
import { Rebuffs } from "./rebuffs.js";
import { Recent } from "./recent.js";
import { finalRefusals, refusal } from "./refusal.js";
import { RetryBudget } from "./retries.js";
import { type Lookout, SilenceError } from "./silence.js";
import { statusOf, type Tenants } from "./tenants.js";
import { after, backoffMs, LOST_MS, now, Stop, sleep, within } from "./timing.js";
import { Caller, expiryOf, type Tokens, tenantOf } from "./tokens.js";
import { Turns } from "./turns.js";
import { type Place, placeForUpload } from "./uploads.js";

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

export const keyOf = ({ key }: WriteOptions): Pick<Request, "onNewKey"> & { key: string } =>
  key === undefined || key === null ? { key: newKey(), onNewKey() {} } : { key };

/** The empty commit that uses a request's key up. */
export function barOf({ path, key, tenant }: Request): Request {
  const [space = ""] = /^\/v1\/spaces\/[^/]+\//.exec(path) ?? [];
  return { path: `${space}commit`, body: "{}", key, tenant };
}

/** What all requests of one call share. */
export interface Terms {
  deadline: number;
  signal: AbortSignal | undefined;
  caller: Caller;
  /** The application will not hear the outcome, so for it the key stays open. */
  isUnheard?: boolean;
}

const DEFAULT_TIMEOUT_MS = 30_000;
/** A call that is moved more often may itself be what keeps its node from being heard. */
const MOST_MOVES = 2;
/** Refusals that the key's record always settles. From version 6 on, nodes mark these and others as `kept`. */
const SETTLED_BY_KEY = ["version_mismatch", "key_reused"];
/** What a node means by `Retry-After`, which a WebSocket does not carry. */
const PLACE_FOR_A_TOKEN_MS = 1000;
const OVERLOAD_PAUSE_MS = 1000;
const MOST_UNDER_WAY = 100_000;
const MOST_OPEN_KEYS = 100_000;

export class Transport {
  readonly #reads = new Turns();
  readonly #retries = new RetryBudget();
  /** The keys of calls that ended with their outcome unknown to the application, even if they were never sent. */
  readonly #openKeys = new Recent<Trail>(MOST_OPEN_KEYS);
  #underWay = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly tokens: Tokens,
    private readonly carrier: Carrier,
    private readonly tenants: Tenants,
    private readonly lookout: Lookout,
    readonly timeoutMs = DEFAULT_TIMEOUT_MS,
  ) {}

  /** For a call that begins now. A repeat under an open key is made for the first call's user and tenant. */
  terms({ timeoutMs = this.timeoutMs, signal, key = "" }: WriteOptions, caller?: Caller): Terms {
    return {
      deadline: now() + timeoutMs,
      signal,
      caller: caller ?? this.#openKeys.get(key)?.caller ?? new Caller(this.tokens),
    };
  }

  /** Whether an earlier call under this key may have taken effect, or may yet. */
  isOpen(key: string): boolean {
    return this.#openKeys.get(key)?.unanswered ?? false;
  }

  /** The body of the final answer. */
  async request(request: Request, { deadline, signal, caller, isUnheard = false }: Terms): Promise<Untyped> {
    checkKey(request);
    if (signal?.aborted) throw reasonOf(signal);
    const trail: Trail = { unanswered: false, caller };
    const outer = new Stop();
    const abort = () => outer.stop(reasonOf(signal));
    signal?.addEventListener("abort", abort);
    this.#underWay++;
    let mayBeRepeated = false;
    try {
      if (this.#underWay > MOST_UNDER_WAY) {
        const message = `this client has ${MOST_UNDER_WAY} requests under way; await some before making more`;
        throw refusal(429, { code: "overloaded", message });
      }
      const isRead = request.key === undefined && request.waitMs === undefined;
      // That settles for whom it is made.
      if (isRead && this.#reads.areFull) caller.token().catch(() => caller.fix());
      const body = await within(deadline - now(), outer, (stop, renew) => {
        if (request.outlastsSlowLinks) trail.onProgress = atEachRecord(renew);
        const repeat = () => this.#repeat(request, trail, stop);
        return isRead ? this.#reads.inTurn(stop, repeat) : repeat();
      });
      trail.unanswered = isUnheard;
      return body;
    } catch (error) {
      const { key } = request;
      caller.fix();
      // Another call may have left the key open before this one began, or since.
      trail.unanswered ||= key !== undefined && this.isOpen(key);
      mayBeRepeated = !(error instanceof RequestError) && (isTimeout(error) || this.#openKeys.has(key ?? ""));
      if (signal?.aborted && !trail.unanswered) throw error;
      if (isTimeout(error)) throw new UnavailableError(key, trail.failure ?? error);
      if (trail.isSettled) trail.unanswered = false;
      if (!trail.unanswered || key === undefined) throw error;
      throw new UnavailableError(key, error);
    } finally {
      const { key } = request;
      request.onNewKey = undefined;
      const { unanswered } = trail;
      if (key !== undefined && (unanswered || mayBeRepeated)) this.#openKeys.set(key, { caller, unanswered });
      else if (key !== undefined) this.#openKeys.delete(key);
      this.#underWay--;
      signal?.removeEventListener("abort", abort);
    }
  }

  /** Places belong to the whole page, so none is kept while a token function takes long. */
  async #placeAndToken(caller: Caller, stop: Stop): Promise<Turn> {
    await this.#token(caller, stop);
    for (;;) {
      const place = await placeForUpload(this.nodes, stop);
      let isKept = true;
      const cancel = after(PLACE_FOR_A_TOKEN_MS, () => {
        isKept = false;
        place.leave();
      });
      const turn = await this.#token(caller, stop, place).finally(cancel);
      if (isKept) return turn;
    }
  }

  /** Leaves `place` unless it gives a token. */
  async #token(caller: Caller, stop: Stop, place?: Place): Promise<Turn> {
    stop.listener = place?.leave;
    try {
      const { text, renewAt } = await caller.token();
      stop.throwIfStopped();
      return { place, token: checkedToken(text), renewAt };
    } catch (error) {
      place?.leave();
      throw error;
    }
  }

  async #learnTenant(space: string, trail: Trail, stop: Stop): Promise<void> {
    const ask = async (stop: Stop) => (await this.#repeat(statusOf(space), trail, stop)).tenant;
    if (tenantOf((await trail.caller.token()).text) === undefined) await this.tenants.learn(space, stop, ask);
    else this.tenants.keep(space, 0);
  }

  /** Tries to use the key up with an empty commit, so that no copy of its request can take effect any more. */
  async #isTooLateToBar(request: Request, trail: Trail, stop: Stop): Promise<boolean> {
    try {
      await this.#repeat(barOf(request), { ...trail }, stop);
      trail.unanswered = false;
      return false;
    } catch (error) {
      return error instanceof RequestError && error.code === "key_reused";
    }
  }

  async #repeat(request: Request, trail: Trail, stop: Stop): Promise<Untyped> {
    const { caller } = trail;
    const space = this.tenants.unknownFor(request);
    if (space)
      await this.#learnTenant(space, trail, stop).catch((error) => Promise.reject(unsent(request, error)));
    const tenant = this.tenants.of(request);
    // Its first token settles for whom it is made, which must not wait for its turn.
    if (request.after) await Promise.all([caller.token(), request.after]);
    stop.throwIfStopped();
    let [attemptMs, moves, needsDate] = [LOST_MS, 0, false];
    let rebuffs: Rebuffs | undefined;
    const needsPlace = (request.body ?? "").length > LONGEST_SHARED_BODY && hasFewConnections();
    for (let failures = 0; ; failures++) {
      const { place, token, renewAt } = await (needsPlace
        ? this.#placeAndToken(caller, stop)
        : this.#token(caller, stop));
      // A stop may have come during that `await`, and the caller was then told that nothing was sent.
      stop.throwIfStopped();
      const url = place?.url ?? this.nodes.current;
      const [wasUnanswered, startedAt] = [trail.unanswered, now()];
      const patienceMs = attemptMs + (request.waitMs ?? 0);
      let copies = 0;
      const onSent = () => {
        copies++;
        trail.unanswered = !request.asksForTenant;
      };
      const attempt = {
        url,
        token,
        caller,
        tenant,
        patienceMs,
        isToOnlyUrl: this.nodes.count === 1,
        needsDate,
        onSent,
        onLife: () => this.lookout.hear(url),
        onProgress: trail.onProgress,
      };
      const carry = (stop: Stop) => this.carrier.attempt(request, attempt, stop);
      const answer = await (moves < MOST_MOVES
        ? this.lookout.during(url, stop, carry, needsPlace)
        : carry(stop)
      ).catch((error) => {
        if (isTimeout(error)) attemptMs *= 2;
        if (isTimeout(error) && !stop.isStopped) this.lookout.sweep(url);
        if (error instanceof SilenceError) moves++;
        trail.failure = new Error(`${url}: ${error?.cause?.message ?? error?.message}`, { cause: error });
      });
      place?.leave();
      if (answer?.leader) this.nodes.follow(answer.leader);
      const verdict = answer && verdictOf(answer, request.gives);
      if (answer && verdict === "answered") {
        this.#retries.onAnswer();
        return answer.body;
      }
      if (answer && request.key !== undefined && mayFindRoomLater(answer)) {
        trail.failure = finalRefusal(answer);
        // A key that the application knows must stay good for its repeat.
        if (!request.onNewKey || !(await this.#isTooLateToBar(request, trail, stop))) throw trail.failure;
      } else if (answer && verdict === "refused") {
        this.#retries.onAnswer();
        if (copies < 2 && !hasExpiredOnTheWay(answer, expiryOf(token), now() - startedAt))
          trail.unanswered = wasUnanswered;
        // This clock is behind by the retention.
        if (answer.body?.error?.code === "key_expired" && request.onNewKey && !trail.unanswered) {
          needsDate = answer.date === undefined;
          if (needsDate || redate(request, answer)) continue;
        }
        const { kept, code } = answer.body?.error ?? {};
        trail.isSettled = kept || SETTLED_BY_KEY.includes(code);
        const openKey = trail.isSettled ? undefined : request.key;
        if (answer.status !== 401) throw finalRefusal(answer, openKey);
        rebuffs ??= new Rebuffs(this.nodes, this.tokens);
        // A token that grew old in a queue or on a slow link says nothing of the next.
        if (Date.now() >= renewAt) rebuffs.allowRenewal();
        const next = rebuffs.add(url, token);
        if (next === "final") throw finalRefusal(answer, openKey);
        if (next === "renew") continue;
      } else {
        rebuffs?.allowRenewal();
        this.tokens.discardIfDoubted(token, answer?.body?.error?.message);
        // A node that is lost fails all its calls at once, which is no sign of an overload.
        if (answer || failures > 0) this.#retries.onFailure();
      }
      if (answer) trail.failure = refusal(answer.status, answer.body?.error);
      this.nodes.leave(url, answer?.status === 429);
      const restMs = answer?.status === 429 ? (answer.retryAfterMs ?? OVERLOAD_PAUSE_MS) : 0;
      await sleep(backoffMs(failures) + restMs, stop);
      stop.throwIfStopped();
      await this.#retries.take(stop);
      stop.throwIfStopped();
    }
  }
}

/** What an attempt needs before it can go. */
interface Turn {
  place: Place | undefined;
  token: string;
  renewAt: number;
}

/** What the attempts so far have left open. */
interface Trail {
  unanswered: boolean;
  /** By a refusal that is stored under the key, and so holds for every attempt. */
  isSettled?: boolean;
  caller: Caller;
  failure?: unknown;
  onProgress?: (length: number) => void;
}

/** Calls `action` for each length that is the greatest so far. */
function atEachRecord(action: () => void): (length: number) => void {
  let record = 0;
  return (length) => {
    if (length > record) action();
    record = Math.max(record, length);
  };
}

/** Gives the request a key by the node's clock, once. */
function redate(request: Request, { date = "" }: Answer): boolean {
  if (!Date.parse(date)) return false;
  const key = newKey(Date.parse(date));
  request.onNewKey?.(key);
  [request.key, request.onNewKey] = [key, undefined];
  return true;
}

function finalRefusal({ status, body }: Answer, openKey?: string): RequestError {
  const error = refusal(status, body?.error, openKey);
  finalRefusals.add(error);
  return error;
}

/** The question for the tenant has no key, so its refusal tells nothing of an earlier write under the request's. */
function unsent({ key, onNewKey }: Request, error: unknown): unknown {
  if (!(error instanceof RequestError) || key === undefined || onNewKey) return error;
  return finalRefusal({ status: error.status, body: { error } }, key);
}

function checkKey({ key }: Request): void {
  // Headers are trimmed and sent as Latin-1, which could make two keys one.
  if (key !== undefined && !/^[!-~]+$/.test(key)) {
    throw new TypeError(`the key ${JSON.stringify(key)} must be ASCII, without spaces`);
  }
}

/** One that fits no header would look like a failure of the network. */
function checkedToken(token: string): string {
  if (/[^ -~]/.test(token)) throw new TypeError("the token must be one line of ASCII");
  return token;
}

function isTimeout(error: unknown): boolean {
  return (error as Error | undefined)?.name === "TimeoutError";
}

/** React Native's signals have no reason. */
function reasonOf(signal: AbortSignal | undefined): unknown {
  return signal?.reason ?? Object.assign(new Error("the call was aborted"), { name: "AbortError" });
}
