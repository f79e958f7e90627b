// Asks a test's cluster what has gone wrong in it.
import type { EventError, Untyped } from "../context.js";
import { RequestError } from "../errors.js";
import { parse } from "../json.js";
import { checkedName } from "../names.js";

export interface Failure {
  id: string;
  program: string;
  stream: string;
  payload: Untyped;
  failedAt: number;
  error: EventError;
}

export interface LogLine {
  at: number;
  program: string;
  level: string;
  text: string;
}

/** How far an advance has got. `space` is the last that had something to do. */
export interface Progress {
  now: number;
  stops: number;
  settled: boolean;
  space: string | null;
  failing: string[];
}

export class Inspector {
  readonly #reported = new Set<string>();

  constructor(
    private readonly url: string,
    private readonly token: string,
  ) {}

  async list(space: string, what: "failures" | "logs"): Promise<Untyped[]> {
    const all = [];
    for (let after: string | null = ""; after !== null; ) {
      const page = await this.#get(space, `${what}?${new URLSearchParams({ after })}`);
      all.push(...page[what]);
      after = page.next;
    }
    return all;
  }

  /** The engine cuts such a chain off, after which all seems to have settled. */
  async newEndlessChain({ failing }: Progress): Promise<string | undefined> {
    let found: string | undefined;
    for (const space of failing) {
      for (const { id, program, stream, error } of await this.list(space, "failures")) {
        const isCut = error.code === "limit_exceeded" && /the limit of \d+ hops/.test(error.message);
        if (!isCut || this.#reported.has(id)) continue;
        this.#reported.add(id);
        found ??= `a chain never settled, and was cut off at ${space}/${program}/${stream}: ${error.message}`;
      }
    }
    return found;
  }

  async whyUnsettled({ now, stops, space }: Progress, unanswered: string[]): Promise<string> {
    const lines = [
      `advance did not settle in time. It got to ${new Date(now).toISOString()}, in ${stops} stops for what was due.`,
      ...unanswered.slice(0, 3).map((request) => `\`onRequest\` has not answered ${request}.`),
      ...(space === null ? [] : await this.#workOf(space)),
      "If that work is meant, give advance a longer `timeoutMs`, and the test a longer timeout.",
    ];
    return lines.join("\n");
  }

  async #workOf(space: string): Promise<string[]> {
    const [{ programs }, { timers }, { schedules }] = [
      await this.#get(space, "queue"),
      await this.#get(space, "timers?limit=1"),
      await this.#get(space, "schedules?limit=1"),
    ];
    return [
      `The last space at work was "${space}".`,
      ...programs.map((it: Untyped) => `${it.program}/${it.oldest.stream} heads a queue of ${it.pending}.`),
      ...timers.map((it: Untyped) => `Its next timer is for ${it.to}.`),
      ...schedules.map((it: Untyped) => `Its next tick is for ${it.program}/${it.stream}, at "${it.cron}".`),
    ];
  }

  async #get(space: string, path: string): Promise<Untyped> {
    const headers = { authorization: `Bearer ${this.token}` };
    const response = await fetch(`${this.url}/v1/spaces/${checkedName(space)}/${path}`, { headers });
    const body: Untyped = parse(await response.text());
    if (!response.ok) throw new RequestError(response.status, body.error);
    return body;
  }
}
