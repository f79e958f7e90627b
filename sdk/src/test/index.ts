/// <reference types="node" />
/// <reference lib="esnext.disposable" preserve="true" />
// The real engine for a project's own tests, with a fake time and a fake outside world.
import { Client } from "../client.js";
import type { Claims } from "../context.js";
import { TidewellError } from "../errors.js";
import { stringify } from "../json.js";
import { checkedName } from "../names.js";
import { defaults } from "../platform.js";
import type { Right } from "../server.js";
import { Engine } from "./engine.js";
import { type Failure, Inspector, type LogLine, type Progress } from "./inspector.js";
import { checkOptions, isTime, projectOf, startOf, type TestClusterOptions } from "./options.js";
import { Outside } from "./outside.js";

export type { Failure, LogLine } from "./inspector.js";
export type { TestClusterOptions, TestProgram } from "./options.js";
export type { OnRequest } from "./outside.js";
export type { TestCluster };

export interface DeliverOptions {
  /** The `webhook-id`, for the scheme `standard`. The default is a fresh one. */
  id?: string;
  /** Such as `x-github-event`. `content-type` is `application/json` by default. */
  headers?: Record<string, string>;
}

export interface UserOptions {
  /** The default is `read`, `write`, `post` and `query`. */
  can?: readonly Right[];
  /** What handlers and queries see of the user, as from an identity provider. */
  claims?: Claims;
}

const USERS_RIGHTS: readonly Right[] = ["read", "write", "post", "query"];
const ADVANCE_TIMEOUT_MS = 30_000;

/** Starts an empty cluster of its own, and deploys the programs. */
export async function testCluster(options: TestClusterOptions = {}): Promise<TestCluster> {
  checkOptions(options);
  const [now, project, outside] = [startOf(options), projectOf(options), new Outside(options.onRequest)];
  const engine = new Engine(
    options.binary || process.env.TIDEWELL_BIN || "tidewell",
    now,
    await outside.listen(),
  );
  try {
    const { url, token, signingKey } = await engine.ask({
      start: { project, secrets: options.secrets ?? {} },
    });
    return new TestCluster(url, token, signingKey, { engine, outside, now });
  } catch (error) {
    await engine.stop();
    outside.close();
    throw error;
  }
}

class TestCluster {
  readonly #engine: Engine;
  readonly #outside: Outside;
  readonly #inspector: Inspector;
  readonly #clients: Client[] = [];
  /** For each space, the tenant that was last given the programs. */
  readonly #deploys = new Map<string, Promise<unknown>>();
  /** The last that has yet to end. */
  #advance: Promise<void> | undefined;
  #now: number;

  constructor(
    /** With `token`, which is the admin's, and `signingKey`, for the application's own server. */
    readonly url: string,
    readonly token: string,
    readonly signingKey: string,
    parts: { engine: Engine; outside: Outside; now: number },
  ) {
    [this.#engine, this.#outside, this.#now] = [parts.engine, parts.outside, parts.now];
    this.#inspector = new Inspector(url, token);
  }

  /** The fake time, as the last `advance` has left it. */
  get now(): number {
    return this.#now;
  }

  /** A user's client. The first for a space, or since its deletion, gives it the programs. */
  client(space: string, user = "test", { can = USERS_RIGHTS, claims }: UserOptions = {}): Client {
    if (!user || typeof user !== "string") throw new TypeError("a client's `user` must be a name");
    // The engine signs it, since a runner may have replaced `Date` or `Uint8Array` here.
    const token = this.#open(space).then((tenant) =>
      this.#engine.ask({ sign: { space, tenant, user, can, claims } }),
    );
    // The client's first call reports it.
    token.catch(() => {});
    const fetch = defaults.fetch();
    const client = new Client({
      url: this.url,
      space,
      token: () => token,
      fetch: (...request) => this.#deploysEnded().then(() => fetch(...request)),
    });
    this.#clients.push(client);
    return client;
  }

  /**
   * Moves the time on. It stops wherever something is due, until all that follows from that is done.
   * So `advance(0)` waits for what is under way. `timeoutMs` bounds the real time, and is 30 s by default.
   */
  advance(ms: number, { timeoutMs = ADVANCE_TIMEOUT_MS }: { timeoutMs?: number } = {}): Promise<void> {
    const advance: Promise<void> = Promise.allSettled([this.#advance])
      .then(() => this.#move(ms, timeoutMs))
      .finally(() => {
        if (this.#advance === advance) this.#advance = undefined;
      });
    this.#advance = advance;
    return advance;
  }

  /**
   * Sends `program/stream` a webhook, signed with its entry of `secrets`. A string is sent as it is, and any other
   * value as JSON. It gives the event's id once that is accepted, and `advance(0)` waits for the handler.
   */
  async deliver(
    space: string,
    hook: string,
    body: unknown,
    { id, headers = {} }: DeliverOptions = {},
  ): Promise<string | null> {
    const address = [space, ...hook.split("/")].map((name) => checkedName(name));
    if (address.length !== 3) throw new TypeError(`the hook "${hook}" must be given as "program/stream"`);
    await this.#open(space);
    await this.#deploysEnded();
    const text = typeof body === "string" ? body : stringify(body);
    return this.#engine.ask({ deliver: { address, body: text, id, headers } });
  }

  /** What has failed with nobody waiting for it, such as a timer's handler. The oldest comes first. */
  failures(space: string): Promise<Failure[]> {
    return this.#inspector.list(space, "failures");
  }

  /** What the space's programs have written to `console`. */
  logs(space: string): Promise<LogLine[]> {
    return this.#inspector.list(space, "logs");
  }

  /** Ends the cluster and its clients. If a runner has given up on an `advance`, this throws what that waited for. */
  async close(): Promise<void> {
    try {
      const advance = this.#advance;
      if (advance) await Promise.all([advance, this.#engine.ask("interrupt")]);
    } finally {
      for (const client of this.#clients.splice(0)) client.close();
      await this.#engine.stop();
      this.#outside.close();
    }
    this.#outside.throwMistake();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Gives the space's present tenant the programs, unless it has them. */
  #open(space: string): Promise<unknown> {
    const open = (openedFor?: unknown) => this.#engine.ask({ open: { space, openedFor } });
    const deployed = this.#deploys.get(checkedName(space))?.then(open) ?? open();
    this.#deploys.set(space, deployed);
    return deployed;
  }

  /** A call may send to any space that has a client. That client reports a deploy that has failed. */
  #deploysEnded(): Promise<unknown> {
    return Promise.allSettled(this.#deploys.values());
  }

  async #move(ms: number, timeoutMs: number): Promise<void> {
    if (!isTime(ms) || !isTime(this.#now + ms)) {
      throw new TypeError(`advance takes whole milliseconds, from 0 up to the last date, and got ${ms}`);
    }
    if (!(timeoutMs > 0)) throw new TypeError("`timeoutMs` must be above 0");
    await Promise.all(this.#deploys.values());
    const advance = { ms, timeoutMs: Math.min(Math.ceil(timeoutMs), 2 ** 40) };
    const progress: Progress = await this.#engine.ask({ advance }, timeoutMs);
    this.#now = progress.now;
    this.#outside.throwMistake();
    const trouble = progress.settled
      ? await this.#inspector.newEndlessChain(progress)
      : await this.#inspector.whyUnsettled(progress, [...this.#outside.unanswered.values()]);
    if (trouble) throw new TidewellError("not_settled", trouble);
  }
}
