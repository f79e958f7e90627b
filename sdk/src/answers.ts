// What an answer shows. Only a node's own settles a request: a proxy's may have any status, whatever the node has done.
import type { Untyped } from "./context.js";

export interface Answer {
  status: number;
  body: Untyped;
  /** The URL of the space's leader, if that is another node. */
  leader?: string | undefined;
  retryAfterMs?: number;
  /** Its header of that name, which may be empty. Only an answer over HTTP has this. */
  date?: string;
}

/** A request whose body, URL or head is too large is refused before it is passed on. */
const TOO_LARGE = [413, 414, 431];
/** Plain repeats mend no disk and no token, and the transport knows whether an earlier attempt is open. */
const LASTING = ["load_failed", "unauthorized"];

/** `open` if the request may have taken effect or not. A node's answer, but for a refusal, has the field that it `gives`. */
export function verdictOf({ status, body }: Answer, gives = "seq"): "answered" | "refused" | "open" {
  if (body?.[gives] !== undefined && (status < 300 || body.status === "failed")) return "answered";
  const { retryable, code } = body?.error ?? {};
  const isNodesRefusal = status >= 400 && (retryable === false || (retryable && LASTING.includes(code)));
  return isNodesRefusal || TOO_LARGE.includes(status) ? "refused" : "open";
}

/**
 * Whether a token may have expired only after its request had left. Browsers and proxies send a request again
 * unasked when a connection breaks, so such a refusal may be that of a second copy.
 */
export function hasExpiredOnTheWay(
  { status, body, date }: Answer,
  expiresAt: number,
  tookMs: number,
): boolean {
  if (status !== 401 || date === undefined || !body.error.message.includes("has expired")) return false;
  return Math.min(Date.now(), Date.parse(date) || Infinity) - tookMs < expiresAt;
}

/** Whether a full space has refused what may be a second copy, so that the first can still arrive and find room. */
export function mayFindRoomLater({ status, body, date }: Answer): boolean {
  return status === 413 && date !== undefined && body?.error?.retryable === true;
}
