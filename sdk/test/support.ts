// Real clusters and commands for the tests. TIDEWELL_BINARY names the binary.
import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, type ClientOptions } from "tidewell";
import WebSocket from "ws";

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const BINARY = resolve(process.env.TIDEWELL_BINARY ?? join(ROOT, "target/debug/tidewell"));
export const PATIENCE_MS = 120_000;
/** Without the variables that would aim a command at someone's own cluster, and those of `npm run`. */
export const ENV = Object.fromEntries(
  Object.entries(process.env).filter(([name]) => !/^(TIDEWELL_|npm_|NODE_TEST)/.test(name)),
);

const scratch = mkdtempSync(join(process.env.TEST_RUN_FOLDER ?? tmpdir(), "tidewell-sdk-"));
process.once("exit", () => rmSync(scratch, { recursive: true, force: true }));

export function scratchFolder(): string {
  return mkdtempSync(join(scratch, "folder-"));
}

/** The stores of `crates/cli/tests/stored` dial their former addresses there. */
const STORED_BLOCK = 18_600;

/** The first of 100 ports. As in the Rust tests, a block belongs to whoever holds its first UDP port. */
export async function reservePorts(): Promise<number> {
  for (;;) {
    const first = 10_000 + 100 * Math.floor(Math.random() * 220);
    if (first === STORED_BLOCK) continue;
    const claim = createSocket("udp4").bind(first, "127.0.0.1").unref();
    if (await once(claim, "listening").catch(() => false)) return first;
    claim.close();
  }
}

export async function eventually<Found>(what: string, find: () => Found | Promise<Found>) {
  const deadline = Date.now() + PATIENCE_MS;
  for (;;) {
    const found = await find();
    // biome-ignore lint/suspicious/noConfusingVoidType: a search may end with a call that returns nothing
    if (found) return found as Exclude<Found, false | null | undefined | void>;
    assert.ok(Date.now() < deadline, `waited in vain for ${what}`);
    await sleep(20);
  }
}

export async function run(
  command: string,
  args: string[],
  cwd?: string,
  env: NodeJS.ProcessEnv = ENV,
): Promise<string> {
  return (await promisify(execFile)(command, args, { cwd, env })).stdout.trim();
}

/** A command that stays in the foreground. */
export class Service {
  readonly child: ChildProcess;
  output = "";

  constructor(command: string, args: string[], cwd?: string, env: NodeJS.ProcessEnv = ENV) {
    this.child = spawn(command, args, { cwd, env, stdio: ["ignore", "pipe", "pipe"] });
    for (const stream of [this.child.stdout, this.child.stderr]) {
      stream?.setEncoding("utf8").on("data", (text) => {
        this.output += text;
      });
    }
    const kill = (code: number) => {
      if (code) console.error(`${command} ${args.join(" ")} has printed:\n${this.output.slice(-2000)}`);
      this.child.kill();
    };
    process.once("exit", kill);
    this.child.once("exit", () => process.off("exit", kill));
  }

  get isRunning(): boolean {
    return this.child.exitCode === null && this.child.signalCode === null;
  }

  /** Waits until it has printed this, and forgets its output up to there. */
  async prints(pattern: RegExp): Promise<void> {
    const match = await eventually(
      `${pattern}`,
      () => pattern.exec(this.output) ?? assert.ok(this.isRunning),
    ).catch(() => assert.fail(`${pattern} is not in:\n${this.output}`));
    this.output = this.output.slice(match.index + match[0].length);
  }

  async stop(signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
    if (this.child.kill(signal)) await once(this.child, "exit");
  }
}

/** In place of `WebSocket`. */
export const FORBIDDEN = class {
  constructor() {
    throw new Error("by the page's policy");
  }
} as never as typeof WebSocket;

export type Node = {
  name: string;
  role: "both" | "store" | "executor";
  url: string;
  pid: number;
  command: string[];
};

export class Cluster {
  #spaces = 0;

  private constructor(
    private readonly service: Service,
    private readonly folder: string,
    readonly token: string,
    readonly nodes: Node[],
  ) {}

  /** Without executors, the stores run programs too. */
  static async start(stores: number, executors: number, ...more: string[]): Promise<Cluster> {
    const folder = scratchFolder();
    const roles = executors > 0 ? `--stores ${stores} --executors ${executors}` : `--nodes ${stores}`;
    const flags = `${roles} --threads 2 --port ${await reservePorts()}`;
    const service = new Service(BINARY, ["cluster", "up", "--dir", folder, ...flags.split(" "), ...more]);
    await service.prints(/The cluster serves/).catch(async (error) => {
      await service.stop();
      throw error;
    });
    const { token, nodes } = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8"));
    return new Cluster(service, folder, token, nodes);
  }

  command(...args: string[]): Promise<string> {
    return run(BINARY, [...args, "--dir", this.folder]);
  }

  /** A new space with the program `sample`. */
  async space(): Promise<string> {
    const space = `space-${++this.#spaces}`;
    await this.command("deploy", "--space", space, join(ROOT, "sdk/test/sample.ts"));
    return space;
  }

  client(space: string, options: Partial<ClientOptions> = {}): Client {
    const url = this.nodes.map((node) => node.url);
    return new Client({ url, space, token: this.token, timeoutMs: PATIENCE_MS, WebSocket, ...options });
  }

  /** It comes back with its folder, and runs until the test ends. */
  async crashAndRestart(t: TestContext, { pid, url, command: [program = "", ...args] }: Node): Promise<void> {
    process.kill(pid, "SIGKILL");
    await eventually("the node's end", () => fetch(`${url}/healthz`).then(() => false, Boolean));
    await sleep(500);
    const node = new Service(program, args);
    t.after(() => node.stop("SIGKILL"));
  }

  stop(): Promise<void> {
    return this.service.stop();
  }
}

/** The same answer, but as a refusal that is not stored under its key. */
export async function unkept(answer: Promise<Response>): Promise<Response> {
  const response = await answer;
  return new Response((await response.text()).replace('"kept":true', '"kept":false'), response);
}
