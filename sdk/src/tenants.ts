// For which tenant of each space the admin's writes are meant. A user's token says that itself.
//
// The number is asked for before the first attempt at anything, and then kept. Learning it from a
// refusal would save that request, but an earlier attempt might have been meant for a former tenant.
import type { Request } from "./carrier.js";
import { Stop } from "./timing.js";

export class Tenants {
  readonly #kept = new Map<string, number>();
  readonly #asking = new Map<string, Promise<unknown>>();

  /** `own` is the space of requests whose paths name none. */
  constructor(
    private readonly own?: string,
    tenant?: number,
  ) {
    if (tenant !== undefined) this.keepOwn(checkedTenant(tenant));
  }

  keepOwn(tenant: number): void {
    if (this.own !== undefined) this.keep(this.own, tenant);
  }

  /** The space whose tenant must be learnt before this request can go. */
  unknownFor(request: Request): string | undefined {
    const space = this.#spaceOf(request);
    return space === undefined || this.#kept.has(space) ? undefined : space;
  }

  /** What to send, if anything. Reads go to whoever has the name. */
  of(request: Request): number | undefined {
    if (request.key === undefined) return undefined;
    return request.tenant ?? (this.#kept.get(this.#spaceOf(request) ?? "") || undefined);
  }

  /** Returns the one that it keeps, which is the first. */
  keep(space: string, tenant: number): number {
    const kept = this.#kept.get(space) ?? tenant;
    this.#kept.set(space, kept);
    return kept;
  }

  forget(space: string): void {
    this.#kept.delete(space);
  }

  /** Calls share one question. If the call that asks is stopped, another takes over. */
  async learn(space: string, stop: Stop, ask: (stop: Stop) => Promise<number>): Promise<void> {
    while (!this.#kept.has(space)) {
      stop.throwIfStopped();
      const asking = this.#asking.get(space) ?? this.#ask(space, stop, ask);
      this.#asking.set(space, asking);
      await asking;
    }
  }

  #ask(space: string, outer: Stop, ask: (stop: Stop) => Promise<number>): Promise<unknown> {
    const asked = new Promise((resolve, reject) => {
      const inner = new Stop();
      outer.listener = (reason) => {
        resolve(undefined);
        inner.stop(reason);
      };
      ask(inner).then((tenant) => resolve(this.keep(space, tenant)), reject);
    });
    return asked.finally(() => this.#asking.delete(space));
  }

  #spaceOf({ path, tenant, asksForTenant }: Request): string | undefined {
    if (asksForTenant || tenant !== undefined) return undefined;
    return path.startsWith("/") ? /^\/v1\/spaces\/([^/?]+)/.exec(path)?.[1] : this.own;
  }
}

export const statusOf = (space: string): Request => ({
  path: `/v1/spaces/${space}`,
  asksForTenant: true,
});

export function checkedTenant<Given extends number | undefined>(tenant: Given): Given {
  if (tenant === undefined || (Number.isSafeInteger(tenant) && tenant >= 0)) return tenant;
  throw new TypeError(
    `a \`tenant\` is a whole number, as \`deleteSpace\` returns it, not ${JSON.stringify(tenant)}`,
  );
}
