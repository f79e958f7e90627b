// A program, as it is deployed and listed.

/** What a confined program may do, beside using its own streams, derived values and indexes. */
export type ProgramRight =
  | "read"
  | "write"
  | "schedule"
  | `send:${string}/${string}`
  | `${"read" | "write" | "secret" | "request"}:${string}`;

/** What is left out keeps its value. */
export interface Deployment {
  /** One module. A new program needs it, or `code`. */
  source?: string;
  /** The hash of a source that a program of the space uses, or `"previous"` for its last source and config. */
  code?: "previous" | (string & {});
  config?: unknown;
  acceptFrom?: readonly string[];
  /** Confines the program to these. `null` lets it do everything in its space again. */
  can?: readonly ProgramRight[] | null;
  /** `{}` takes the limit away. */
  limits?: { cpuMs?: number };
  /** Its events are listed as failures, in place of being run. */
  paused?: boolean;
}

export interface ListedProgram {
  name: string;
  code: string;
  config: unknown;
  acceptFrom: string[];
  /** Absent unless it is confined. */
  can?: ProgramRight[];
  limits?: { cpuMs: number };
  paused?: true;
  streams: string[];
  derived: string[];
  onChange: string[];
  indexes?: { name: string; prefix: string; version?: string }[];
  queries?: string[];
  schedules?: { stream: string; cron: string; timeZone: string }[];
  hooks?: { stream: string; scheme: string; secret: string }[];
}
