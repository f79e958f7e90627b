import { decode } from "js-base64";
import { now } from "./timing.js";

/** A token, or a function that gets a fresh one, which is called again before that expires. */
export type TokenSource = string | (() => string | Promise<string>);

const RENEW_AFTER_SHARE_OF_LIFE = 0.75;
const SHORTEST_USE_MS = 500;
/** A call of the source that takes longer is no longer shared with new callers. */
const SOURCE_PATIENCE_MS = 10_000;

export interface Token {
  text: string;
  /** By the wall clock, which goes on while a device sleeps. */
  renewAt: number;
}

/** Keeps the current token. Callers that need a new one at the same time share one renewal. */
export class Tokens {
  /** The last that the source gave. */
  last: Token | undefined;
  #current: { token: Promise<Token>; renewAt: number; sharedUntil: number; text?: string } | undefined;

  constructor(private readonly source: TokenSource) {}

  get(): Promise<Token> {
    const { source } = this;
    if (typeof source === "string") return Promise.resolve({ text: source.trim(), renewAt: Infinity });
    if (this.#current && Date.now() < this.#current.renewAt && now() < this.#current.sharedUntil)
      return this.#current.token;
    const current = { token: obtain(source), renewAt: Infinity, sharedUntil: now() + SOURCE_PATIENCE_MS };
    current.token.then(
      (token) => {
        Object.assign(current, token, { sharedUntil: Infinity });
        this.last = token;
        // Later calls of a slow source take as long, so the first to end stands in for them.
        if (this.#current?.text === undefined) this.#current = current;
      },
      () => Object.assign(current, { renewAt: 0 }),
    );
    this.#current = current;
    return current.token;
  }

  /** Forgets a token that a node has refused. Says whether another can be had. */
  discard(text: string): boolean {
    if (this.#current?.text === text) this.#current = undefined;
    return typeof this.source !== "string";
  }

  /** A node that is unsure of the time gives no 401 for an old token, but a 503 that names it. */
  discardIfDoubted(text: string, message: string | undefined): void {
    if (message?.startsWith("the token ")) this.discard(text);
  }
}

/** For whom one call is made: the user and tenant of its first token. Under another's, its key would be a new one. */
export class Caller {
  readonly #former: Token | undefined;
  #first: Token | undefined;
  #own: Token | undefined;

  constructor(private readonly tokens: Tokens) {
    this.#former = tokens.last;
  }

  /** The current one, unless that is somebody else's. */
  async token(): Promise<Token> {
    const token = await this.tokens.get();
    const own = this.#own?.text ?? token.text;
    if (own !== token.text && holderOf(own) !== holderOf(token.text)) return { text: own, renewAt: Infinity };
    this.#first ??= this.#own ?? token;
    this.#own = token;
    return token;
  }

  /** Only a node can tell whose a provider's token is. So with any later one, it gets the claims of the first. */
  firstClaimsBeside(token: string): string | undefined {
    const first = this.#first?.text ?? token;
    return first === token || claimsOf(first).aud === undefined ? undefined : first.split(".")[1];
  }

  /** If no token has come in the call's time, a much later one does not show who made it. */
  fix(): void {
    this.#own ??= this.#former;
  }
}

function holderOf(token: string): string {
  const { iss, sub } = claimsOf(token);
  return JSON.stringify([tenantOf(token), iss, sub]);
}

export function expiryOf(token: string): number {
  try {
    return (claimsOf(token).exp ?? 0) * 1000;
  } catch {
    return 0;
  }
}

/** `undefined` for the admin's, which serves every tenant. */
export function tenantOf(token: string): number | undefined {
  try {
    const claims = claimsOf(token);
    // A provider's token has an audience, and its `admin` means something else.
    return claims.admin === true && claims.aud === undefined ? undefined : (claims.tidewell_tenant ?? 0);
  } catch {
    // A node will say what is wrong with it.
    return 0;
  }
}

interface Said {
  iss?: string;
  aud?: unknown;
  sub?: string;
  exp?: number;
  admin?: boolean;
  tidewell_tenant?: number;
}

function claimsOf(token: string): Said {
  try {
    return { ...JSON.parse(decode(token.split(".")[1] ?? "")) };
  } catch (cause) {
    throw new TypeError("the token function gave something that is no token", { cause });
  }
}

async function obtain(source: () => string | Promise<string>): Promise<Token> {
  const text = (await source()).trim();
  const lifeMs = (claimsOf(text).exp ?? 0) * 1000 - Date.now();
  // A fresh token that looks expired means that this clock is wrong, so the nodes must say when.
  const useMs = lifeMs > 0 ? Math.max(lifeMs * RENEW_AFTER_SHARE_OF_LIFE, SHORTEST_USE_MS) : Infinity;
  return { text, renewAt: Date.now() + useMs };
}
