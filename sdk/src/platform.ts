// The client needs the language's own globals, timers and a `fetch`. What else it uses where it exists is here.
import { v7 } from "uuid";
import type { Untyped } from "./context.js";

const host: Partial<typeof globalThis> = globalThis;

/** The package's entry for Node.js adds to these. */
export const defaults = {
  /** The module `diagnostics_channel`. */
  channels: undefined as Untyped,
  fetch(): typeof fetch {
    if (!host.fetch) throw new TypeError("there is no global `fetch`, so the client needs one as an option");
    return host.fetch;
  },
};

/** A browser has six connections to a host, for all its tabs. */
export const hasFewConnections = (): boolean => !(host as Untyped).process?.versions?.node;

/** A key belongs to one user, so it must be unique, but need not be secret. */
export function newKey(msecs?: number): string {
  if (host.crypto?.getRandomValues) return msecs === undefined ? v7() : v7({ msecs });
  return v7({ msecs, random: Uint8Array.from({ length: 16 }, () => Math.random() * 256) });
}

/** When it was made, if it is a UUIDv7. */
export function dateOfKey(key: string): number | undefined {
  const [, high, low] = /^([\da-f]{8})-([\da-f]{4})-7[\da-f]{3}-/i.exec(key) ?? [];
  return high ? Number.parseInt(high + low, 16) : undefined;
}

export function headersOf(fields: Record<string, string>): HeadersInit {
  return host.Headers ? new host.Headers(fields) : fields;
}

/** Without a signal a request runs to its end, and nobody waits for it. */
export function newAborter(): { signal?: AbortSignal; abort(reason?: unknown): void } {
  return host.AbortController ? new host.AbortController() : { abort() {} };
}

export const isHidden = (): boolean => host.document?.hidden === true;

/** Returns a function that ends the listening. */
export function onVisibilityChange(listener: () => void): () => void {
  host.document?.addEventListener("visibilitychange", listener);
  return () => host.document?.removeEventListener("visibilitychange", listener);
}
