// What programs have used.
import type { CallOptions } from "./transport.js";

/** At most 15 s old. A crash may lose the last seconds, and nothing is counted twice. */
export interface SpaceUsage {
  space: string;
  tenant: number;
  /** Events that were handled, and how many of them were listed as failures. */
  runs: number;
  failed: number;
  /** Results of queries, called or watched, and how many were errors other than rejections. */
  queries: number;
  failedQueries: number;
  /** Of handlers, derived values, indexes and queries. */
  cpuMs: number;
  requests: number;
  bytesWritten: number;
}

/** A line of usage, by what it sums up. */
export interface UsageBy {
  space: SpaceUsage;
  program: SpaceUsage & { program: string };
  /** `hour` is its start, in milliseconds since 1970. */
  hour: SpaceUsage & { program: string; hour: number };
}

export type UsageOptions<By extends keyof UsageBy> = CallOptions & {
  /** `"hour"` by default. */
  by?: By;
  /** Begins with the hour of this time. */
  from?: Date | number;
  /** Ends before the hour of this time. */
  to?: Date | number;
  programPrefix?: string;
} & ({ space: string; prefix?: never } | { space?: never; prefix?: string });
