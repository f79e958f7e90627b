import { fileURLToPath } from "node:url";
import type { OnRequest } from "./outside.js";

/** A program's file, alone or with all that `tidewell.json` may say of it. Paths start in the current folder. */
export type TestProgram =
  | string
  | URL
  | {
      source: string | URL;
      config?: unknown;
      acceptFrom?: readonly string[];
      can?: readonly string[];
      limits?: { cpuMs?: number };
    };

export interface TestClusterOptions {
  /**
   * By `name`, for each space that the test makes a client for, or by `space/name`.
   * The default is those of the current folder's `tidewell.json`.
   */
  programs?: Record<string, TestProgram>;
  /** Where the fake time starts. The default is the present. */
  now?: number | string | Date;
  /** Answers every `ctx.request`. What it throws, the next `advance` or `close` throws too. */
  onRequest?: OnRequest;
  /** What `ctx.secret` stands for, in every space. */
  secrets?: Record<string, string>;
  /** The default is the variable TIDEWELL_BIN, or else `tidewell` on the PATH. */
  binary?: string;
}

const OPTIONS = ["programs", "now", "onRequest", "secrets", "binary"];
const LAST_DATE = 8.64e15;

export function checkOptions(options: TestClusterOptions): void {
  const unknown = Object.keys(options).find((name) => !OPTIONS.includes(name));
  if (unknown) throw new TypeError(`testCluster has no option \`${unknown}\`, only ${OPTIONS.join(", ")}`);
  if (!["undefined", "function"].includes(typeof options.onRequest)) {
    throw new TypeError("`onRequest` must be a function");
  }
  const { secrets = {} } = options;
  if (!isRecord(secrets) || Object.values(secrets).some((value) => typeof value !== "string")) {
    throw new TypeError("`secrets` must be an object of strings");
  }
}

export const isTime = (ms: number): boolean => Number.isInteger(ms) && ms >= 0 && ms <= LAST_DATE;

export function startOf({ now = Date.now() }: TestClusterOptions): number {
  const ms = new Date(now ?? NaN).getTime();
  if (!isTime(ms)) throw new TypeError(`\`now\` must be a date from 1970 on, and is ${now}`);
  return ms;
}

/** What stands for `tidewell.json`. */
export function projectOf({ programs }: TestClusterOptions): object | undefined {
  if (programs === undefined) return undefined;
  if (!isRecord(programs))
    throw new TypeError('`programs` must be an object, such as { tasks: "programs/tasks.ts" }');
  const entries = Object.entries(programs).map(([name, program]) => {
    const entry = typeof program === "string" || program instanceof URL ? { source: program } : program;
    const source = entry?.source instanceof URL ? fileURLToPath(entry.source.href) : entry?.source;
    if (typeof source !== "string" || /\n|export default/.test(source)) {
      throw new TypeError(`the program "${name}" needs the path of its file, and not its text or its module`);
    }
    return [name, { ...entry, source }];
  });
  return { space: "test", programs: Object.fromEntries(entries) };
}

const isRecord = (value: unknown): boolean => Object.prototype.toString.call(value) === "[object Object]";
