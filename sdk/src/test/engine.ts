// The process `tidewell test-engine`, which takes orders as lines of JSON.
import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import { rm } from "node:fs/promises";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import type { Untyped } from "../context.js";
import { TidewellError } from "../errors.js";
import { stringify } from "../json.js";

const KEPT_LOG_CHARACTERS = 4_000;
/** For an answer, beyond the time that the order itself allows. */
const ANSWER_SECONDS = 120;
const STOP_SECONDS = 5;

type Waiter = { resolve(result: Untyped): void; reject(error: Error): void; deadline: number };

export class Engine {
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #waiting = new Map<number, Waiter>();
  readonly #ended: Promise<void>;
  #whyEnded: Error | undefined;
  #lastId = 0;
  #folder: string | undefined;
  #log = "";
  /** What deadlines go by. A runner's fake timers do not move it, and a pause in a debugger counts as one second. */
  #silentSeconds = 0;
  #stopDeadline = Infinity;

  constructor(binary: string, now: number, requestPort: number) {
    // It ends with its input. In a group of its own, it survives a kill of the runner's for long enough to tidy up.
    this.#child = spawn(binary, ["test-engine", `--now=${now}`, `--request-port=${requestPort}`], {
      detached: true,
      env: { ...process.env, TIDEWELL_LOG: "error" },
    });
    const { stdin, stdout, stderr } = this.#child;
    stdin.on("error", () => {});
    createInterface({ input: stdout }).on("line", (line) => this.#take(line));
    (stdout as Socket).setTimeout(1000).on("timeout", () => this.#countSilence());
    stderr.setEncoding("utf8").on("data", (text) => {
      this.#log = (this.#log + text).slice(-KEPT_LOG_CHARACTERS);
    });
    this.#ended = new Promise<Error>((resolve) => {
      this.#child.on("error", (cause) => resolve(notStarted(cause)));
      this.#child.on("close", (status, signal) => resolve(ended(binary, signal ?? status, this.#log)));
    }).then((why) => this.#tidyUp(why));
  }

  ask(order: unknown, allowedMs = 0): Promise<Untyped> {
    return new Promise((resolve, reject) => {
      if (this.#whyEnded) throw this.#whyEnded;
      this.#child.stdin.write(`${stringify([++this.#lastId, order])}\n`);
      const deadline = this.#silentSeconds + allowedMs / 1000 + ANSWER_SECONDS;
      this.#waiting.set(this.#lastId, { resolve, reject, deadline });
      this.#holdRunner();
    });
  }

  stop(): Promise<void> {
    this.#whyEnded ??= new TidewellError("closed", "the test cluster has been closed");
    this.#holdRunner();
    this.#child.stdin.end();
    this.#stopDeadline = Math.min(this.#stopDeadline, this.#silentSeconds + STOP_SECONDS);
    return this.#ended;
  }

  #countSilence(): void {
    const deadlines = [this.#stopDeadline, ...[...this.#waiting.values()].map((it) => it.deadline)];
    this.#silentSeconds++;
    (this.#child.stdout as Socket).setTimeout(1000);
    if (deadlines.every((deadline) => this.#silentSeconds <= deadline)) return;
    const message = `the test engine has not answered in ${ANSWER_SECONDS} s, and was ended\n${this.#log}`;
    this.#whyEnded ??= new TidewellError("engine_ended", message.trim());
    this.#child.kill("SIGKILL");
  }

  #take(line: string): void {
    // Another program of that name may print anything before it ends.
    if (!line.startsWith('{"')) return;
    const { folder, id, result, error } = JSON.parse(line);
    this.#folder ??= folder;
    if (error === undefined) this.#waiting.get(id)?.resolve(result);
    else this.#waiting.get(id)?.reject(new TidewellError("not_deployed", error));
    this.#waiting.delete(id);
    this.#holdRunner();
  }

  /** Only while something is awaited, so that a cluster that nobody closes does not keep the tests from ending. */
  #holdRunner(): void {
    const method = this.#waiting.size > 0 || this.#whyEnded ? "ref" : "unref";
    for (const handle of [this.#child, ...(this.#child.stdio as unknown as Socket[])]) handle[method]();
  }

  async #tidyUp(why: Error): Promise<void> {
    this.#whyEnded ??= why;
    // An engine that was killed has left it.
    if (this.#folder) await rm(this.#folder, { recursive: true, force: true });
    for (const { reject } of this.#waiting.values()) reject(this.#whyEnded);
  }
}

function notStarted(cause: Error): Error {
  const advice =
    "put `tidewell` on the PATH, or name its file in the variable TIDEWELL_BIN or the option `binary`";
  return new TidewellError(
    "no_binary",
    `cannot run the tidewell binary (${cause.message}): ${advice}`,
    cause,
  );
}

function ended(binary: string, how: string | number | null, log: string): Error {
  if (log.includes("unrecognized subcommand")) {
    return new TidewellError(
      "no_binary",
      `${binary} is too old for tidewell/test, which needs 0.4.0 or later`,
    );
  }
  return new TidewellError("engine_ended", `\`${binary} test-engine\` has ended (${how})\n${log}`.trim());
}
