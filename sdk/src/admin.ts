// Operating a cluster's spaces.
import { v7 } from "uuid";
import { Carrier, type Request } from "./carrier.js";
import { type ChangePage, type ChangesOptions, type Feed, feedAt, pagesOf } from "./changes.js";
import type { ClientOptions } from "./client.js";
import type { ClusterHistoryEntry } from "./cluster.js";
import type { EventError, Untyped } from "./context.js";
import type { Deployment, ListedProgram } from "./deployment.js";
import { ConflictError, UnavailableError } from "./errors.js";
import type { Issuer, IssuerTerms } from "./issuers.js";
import { stringify } from "./json.js";
import { checkedId, checkedName } from "./names.js";
import { Nodes } from "./nodes.js";
import { defaults } from "./platform.js";
import type {
  InForce,
  ListedPrefix,
  ReleasedProgram,
  ReleasePreview,
  Releases,
  Sourced,
} from "./releases.js";
import { Lookout } from "./silence.js";
import { checkedTenant, statusOf, Tenants } from "./tenants.js";
import { type Caller, Tokens } from "./tokens.js";
import type { Trace } from "./trace.js";
import { type CallOptions, keyOf, Transport, type WriteOptions } from "./transport.js";
import type { UsageBy, UsageOptions } from "./usage.js";

/** The figures may be seconds old. */
export interface ListedSpace {
  name: string;
  bytes: number;
  /** Listed failures, and derived values that hold an error. */
  failures: number;
  /** Of programs that have had one in the last hour, and since their last deploy. */
  failedQueries: number;
  pendingEvents: number;
  eventsPerSecond: number;
  deleting: boolean;
}

export interface PendingTimer {
  id: string;
  dueAt: number;
  program: string;
  key: string | null;
  /** `space/program/stream`. */
  to: string;
  payload: unknown;
  /** It waits until the cluster knows whether its cancel came in time. */
  cancelInDoubt?: true;
}

export interface PendingRequest {
  id: string;
  /** Of its next attempt. */
  dueAt: number;
  program: string;
  method: string;
  url: string;
  tries: number;
  key: string | null;
  /** One that is overdue may be waiting for this. */
  limit: { name: string; perSecond: number | null; atOnce: number | null } | null;
}

export interface PendingTick {
  dueAt: number;
  program: string;
  stream: string;
  cron: string;
  timeZone: string;
}

export interface TenantOptions extends WriteOptions {
  /** The only one that it may act on. The default is the one that the space had when this `Admin` first used it. */
  tenant?: number;
}

export interface FailureOptions extends Omit<TenantOptions, "key"> {
  /** Only this program's. */
  program?: string;
  /** Only those whose error has this code. */
  code?: EventError["code"];
}

export interface ClearedFailures {
  done: number;
  /** Those that would be refused one by one, such as a retry after a reply. They stay listed. */
  skipped: number;
}

const pathOf = (space: string) => `/v1/spaces/${checkedName(space)}`;
const programAt = (space: string, name: string) => `${pathOf(space)}/programs/${checkedName(name)}`;
const under = (prefix: string) => `?${new URLSearchParams({ prefix })}`;

/** Spaces and releases need the admin token. For failures, timers, requests and schedules, the right `operate` will do, and for programs `deploy`. */
export class Admin {
  readonly #transport: Transport;
  readonly #tenants = new Tenants();
  /** The `seen` of deletions that have not succeeded, for a repeat under the caller's own key. */
  readonly #seen = new Map<string, string>();

  constructor(options: Pick<ClientOptions, "url" | "token" | "timeoutMs" | "fetch">) {
    const [nodes, fetch] = [new Nodes(options.url), options.fetch ?? defaults.fetch()];
    this.#transport = new Transport(
      nodes,
      new Tokens(options.token),
      new Carrier("", fetch, undefined),
      this.#tenants,
      new Lookout(nodes, { fetch, Socket: undefined }),
      options.timeoutMs,
    );
  }

  /** In order of name. */
  spaces(options: CallOptions & { prefix?: string; failing?: boolean } = {}): AsyncGenerator<ListedSpace> {
    const query = { prefix: options.prefix ?? "", failing: `${options.failing ?? false}` };
    return this.#pages("/v1/spaces", "spaces", query, options);
  }

  /** That of one `space`, for which `operate` will do, or of all under a `prefix`, deleted ones too. */
  usage<By extends keyof UsageBy = "hour">(options: UsageOptions<By> = {}): AsyncGenerator<UsageBy[By]> {
    const { space, prefix = "", programPrefix = "", by = "hour", from, to } = options;
    const time = (given?: Date | number) => (given === undefined ? "" : `${Math.floor(Number(given))}`);
    const query = { by, programPrefix, from: time(from), to: time(to) };
    return space === undefined
      ? this.#pages("/v1/usage", "usage", { ...query, prefix }, options)
      : this.#pages(`${pathOf(space)}/usage`, "usage", query, options);
  }

  /** What the cluster has done and why, oldest first: all that it keeps, or what follows the entry whose `seq` is `after`. */
  clusterHistory(options: CallOptions & { after?: number } = {}): AsyncGenerator<ClusterHistoryEntry> {
    const query = { after: `${options.after ?? 0}`, limit: "1000" };
    return this.#pages("/v1/cluster/history", "entries", query, options);
  }

  /** The identity providers, once for each audience. */
  issuers(options: CallOptions = {}): AsyncGenerator<Issuer> {
    return this.#pages("/v1/issuers", "issuers", {}, options);
  }

  /** Takes a provider's tokens for one audience, or changes what they allow. */
  addIssuer(terms: IssuerTerms, options: WriteOptions = {}): Promise<Issuer> {
    return this.#write(
      { method: "PUT", path: "/v1/issuers", body: stringify(terms), gives: "keys" },
      options,
    );
  }

  /** All that an event has led to, with each hop's times. With `operate` in place of the admin token, only within its space. */
  trace(eventId: string, options: CallOptions = {}): Promise<Trace> {
    const space = eventId.split("~").at(-2);
    if (space === undefined) throw new TypeError(`${JSON.stringify(eventId)} is not an event's id`);
    return this.#request(
      { path: `${pathOf(space)}/events/${checkedId(eventId, "an event's id")}/trace`, gives: "hops" },
      options,
    );
  }

  /** Without `audience`, for all of them. */
  async removeIssuer(url: string, options: WriteOptions & { audience?: string } = {}): Promise<void> {
    const path = `/v1/issuers?${new URLSearchParams({ url, audience: options.audience ?? "" })}`;
    await this.#write({ method: "DELETE", path, gives: "removed" }, options);
  }

  /** In order of name. */
  async feeds(options: CallOptions = {}): Promise<Feed[]> {
    return (await this.#request({ path: "/v1/feeds", gives: "feeds" }, options)).feeds;
  }

  /** Adds a change feed, or changes how long one keeps its changes. A new one keeps them for a day by default. */
  async addFeed(
    name: string,
    options: WriteOptions & { prefix?: string; keepMs?: number } = {},
  ): Promise<Feed> {
    const body = stringify({ prefix: options.prefix, keepMs: options.keepMs });
    return this.#write({ method: "PUT", path: feedAt(name), body, gives: "keepMs" }, options);
  }

  async removeFeed(name: string, options: WriteOptions = {}): Promise<void> {
    await this.#write({ method: "DELETE", path: feedAt(name), gives: "removed" }, options);
  }

  /** A feed's pages, some of which may be empty. A token with the right `feed:NAME` will do. */
  changes<Value = unknown>(name: string, options: ChangesOptions = {}): AsyncGenerator<ChangePage<Value>> {
    return pagesOf(this.#transport, name, options);
  }

  /** The number of whoever has the name now, for `signToken`. */
  async tenant(space: string, options: CallOptions = {}): Promise<number> {
    return (await this.#request(statusOf(checkedName(space)), options)).tenant;
  }

  /** Erases it for good, and then returns the name's next tenant. It goes on even if this call times out. */
  async deleteSpace(space: string, options: TenantOptions = {}): Promise<number> {
    let tenant = checkedTenant(options.tenant);
    const path = pathOf(space);
    const terms = this.#transport.terms(options);
    const ask = (request: Request) => this.#transport.request(request, terms);
    // An error's key carries `seen` after this mark, so that a repeat from any process means the same tenant.
    const mark = `~${space}~seen~`;
    const [key = v7(), carried] = options.key?.split(mark) ?? [];
    let seen = carried ?? this.#seen.get(key + mark);
    let isOpen = seen !== undefined;
    try {
      if (seen === undefined) {
        const { seq, deleting, tenant: present } = await ask(statusOf(space));
        tenant ??= this.#tenants.keep(space, present);
        // An empty name has the number of its next tenant already, whom only `seen` can spare.
        if (tenant === present) {
          seen = this.#seen.get(key + mark) ?? `${deleting ? 0 : seq}`;
          if (options.key !== undefined) this.#seen.set(key + mark, seen);
        }
      }
      const query = seen === undefined ? "" : `?${new URLSearchParams({ seen })}`;
      const request = { method: "DELETE", path: path + query, key, tenant, gives: "tenant" } as const;
      for (; ; isOpen = true) {
        const answer = await ask(request);
        if (answer.status !== "deleted") continue;
        this.#seen.delete(key + mark);
        this.#tenants.forget(space);
        return answer.tenant;
      }
    } catch (error) {
      const openKey = seen === undefined ? options.key : key + mark + seen;
      if (error instanceof UnavailableError) throw new UnavailableError(openKey, error.cause);
      // The node does not keep a conflict under the key, so `seen` stays.
      if (error instanceof ConflictError) throw error;
      // Any other error would say that nothing has changed, but the deletion may go on.
      if (isOpen) throw new UnavailableError(openKey, error);
      this.#seen.delete(key + mark);
      throw error;
    }
  }

  /** Installs or changes a program. Returns the hash of its source, and its version. */
  async deploy(
    space: string,
    name: string,
    deployment: Deployment,
    options: TenantOptions = {},
  ): Promise<{ code: string; seq: number }> {
    return this.#write({ method: "PUT", path: programAt(space, name), body: stringify(deployment) }, options);
  }

  /** Installs or changes several programs in one commit, if each has its `ifVersion`. Returns the hashes of their sources. */
  async deployAll(
    space: string,
    programs: Record<string, Sourced & Omit<Deployment, "source" | "code"> & { ifVersion?: number }>,
    options: TenantOptions = {},
  ): Promise<{ codes: Record<string, string>; seq: number }> {
    return this.#write(
      { method: "PUT", path: `${pathOf(space)}/programs`, body: stringify({ programs }) },
      options,
    );
  }

  /** Puts the programs in force for all spaces under the prefix, or for a part. They move within seconds: see `releases`. */
  release(
    prefix: string,
    programs: Record<string, ReleasedProgram>,
    options: WriteOptions & { percent?: number } = {},
  ): Promise<InForce & { prefix: string }> {
    const body = stringify({ prefix, programs, percent: options.percent });
    return this.#write({ path: "/v1/releases", body, gives: "release" }, options);
  }

  /** Puts one of the prefix's last 100 releases in force for all its spaces. */
  rollback(prefix: string, to: number, options: WriteOptions = {}): Promise<InForce & { prefix: string }> {
    return this.#write(
      { path: "/v1/releases/rollback", body: stringify({ prefix, to }), gives: "release" },
      options,
    );
  }

  /** A dry run of `release`, or for a number, of `rollback`. */
  async previewRelease(
    prefix: string,
    programs: Record<string, ReleasedProgram> | number,
    options: CallOptions & { percent?: number } = {},
  ): Promise<ReleasePreview> {
    const [path, wish] =
      typeof programs === "number"
        ? ["/v1/releases/rollback", { to: programs }]
        : ["/v1/releases", { programs, percent: options.percent }];
    let all: ReleasePreview = { spaces: 0, picked: 0, stranded: [], refusals: [], partial: [] };
    for (let after: string | null | undefined; after !== null; ) {
      const body = stringify({ prefix, ...wish, dryRun: true, after });
      const page: ReleasePreview & { next: string | null } = await this.#request(
        { path, body, gives: "picked" },
        options,
      );
      all = {
        spaces: all.spaces + page.spaces,
        picked: all.picked + page.picked,
        stranded: all.stranded.concat(page.stranded),
        refusals: all.refusals.concat(page.refusals),
        partial: all.partial.concat(page.partial),
      };
      after = page.next;
    }
    return all;
  }

  releases(prefix: string, options: CallOptions = {}): Promise<Releases> {
    return this.#request({ path: `/v1/releases${under(prefix)}`, gives: "releases" }, options);
  }

  /** Those that have or had releases or secrets. */
  async prefixes(options: CallOptions = {}): Promise<ListedPrefix[]> {
    return (await this.#request({ path: "/v1/prefixes", gives: "prefixes" }, options)).prefixes;
  }

  /** The spaces keep their programs, and new ones get none. */
  async endReleases(prefix: string, options: WriteOptions = {}): Promise<void> {
    await this.#write({ method: "DELETE", path: `/v1/releases${under(prefix)}`, gives: "prefix" }, options);
  }

  /** For every space under the prefix that has no secret of this name. */
  async setPrefixSecret(
    prefix: string,
    name: string,
    value: string,
    options: WriteOptions = {},
  ): Promise<void> {
    const path = `/v1/secrets/${checkedName(name)}${under(prefix)}`;
    await this.#write({ method: "PUT", path, body: stringify(value), gives: "prefix" }, options);
  }

  async deletePrefixSecret(prefix: string, name: string, options: WriteOptions = {}): Promise<void> {
    const path = `/v1/secrets/${checkedName(name)}${under(prefix)}`;
    await this.#write({ method: "DELETE", path, gives: "prefix" }, options);
  }

  async program(
    space: string,
    name: string,
    options: CallOptions = {},
  ): Promise<ListedProgram & { source: string; previous?: { code: string; config: unknown } }> {
    return this.#request({ path: programAt(space, name), gives: "source" }, options);
  }

  programs(space: string, options: CallOptions = {}): AsyncGenerator<ListedProgram> {
    return this.#pages(`${pathOf(space)}/programs`, "programs", {}, options);
  }

  async removeProgram(space: string, name: string, options: TenantOptions = {}): Promise<void> {
    await this.#write({ method: "DELETE", path: programAt(space, name) }, options);
  }

  timers(space: string, options: CallOptions = {}): AsyncGenerator<PendingTimer> {
    return this.#pages(`${pathOf(space)}/timers`, "timers", {}, options);
  }

  requests(space: string, options: CallOptions = {}): AsyncGenerator<PendingRequest> {
    return this.#pages(`${pathOf(space)}/requests`, "requests", {}, options);
  }

  /** The next tick of each running schedule, soonest first. */
  schedules(space: string, options: CallOptions = {}): AsyncGenerator<PendingTick> {
    return this.#pages(`${pathOf(space)}/schedules`, "schedules", {}, options);
  }

  cancelTimer(space: string, id: string, options: TenantOptions = {}): Promise<void> {
    return this.#cancel(`${pathOf(space)}/timers`, id, options);
  }

  /** An attempt under way may still arrive. */
  cancelRequest(space: string, id: string, options: TenantOptions = {}): Promise<void> {
    return this.#cancel(`${pathOf(space)}/requests`, id, options);
  }

  /** Retries the failures that are listed now, oldest first. `timeoutMs` is for each few hundred. */
  retryFailures(space: string, options: FailureOptions = {}): Promise<ClearedFailures> {
    return this.#clear(space, "retry", options);
  }

  /** Dismisses the failures that are listed now. `timeoutMs` is for each few hundred. */
  dismissFailures(space: string, options: FailureOptions = {}): Promise<ClearedFailures> {
    return this.#clear(space, "dismiss", options);
  }

  async #clear(space: string, verb: string, options: FailureOptions): Promise<ClearedFailures> {
    // An empty filter would count as none.
    const [program, code] = [options.program, options.code].map((it) =>
      it === undefined ? "" : checkedName(it),
    );
    const total = { done: 0, skipped: 0 };
    for (let after: string | null = ""; after !== null; ) {
      const path: string = `${pathOf(space)}/failures/${verb}?program=${program}&code=${code}&after=${after}`;
      const { done, skipped, next } = await this.#write({ path, body: "" }, { ...options, key: undefined });
      [total.done, total.skipped, after] = [total.done + done, total.skipped + skipped, next];
    }
    return total;
  }

  async #cancel(list: string, id: string, options: TenantOptions): Promise<void> {
    await this.#write({ method: "DELETE", path: `${list}/${checkedId(id)}` }, options);
  }

  #write(request: Request, options: TenantOptions): Promise<Untyped> {
    return this.#request({ ...request, ...keyOf(options), tenant: checkedTenant(options.tenant) }, options);
  }

  async *#pages(path: string, field: string, query: Record<string, string>, options: CallOptions) {
    let caller: Caller | undefined;
    for (let after: string | null = query.after ?? ""; after !== null; ) {
      const terms = this.#transport.terms(options, caller);
      caller = terms.caller;
      const page: Untyped = await this.#transport.request(
        { path: `${path}?${new URLSearchParams({ ...query, after })}`, gives: field },
        terms,
      );
      yield* page[field];
      after = page.next;
    }
  }

  #request(request: Request, options: CallOptions): Promise<Untyped> {
    return this.#transport.request(request, this.#transport.terms(options));
  }
}
