import type { EventError } from "./context.js";

export interface Trace {
  /** The event itself comes first, and each hop before all that it has led to. */
  hops: TraceHop[];
  /** The chain has more hops. Trace a later one for them. */
  truncated: boolean;
  /** The nodes that have not answered, whose hops may be missing. */
  unreachable: string[];
}

/** An event, or a program's HTTP request. What no node remembers is `null`. */
export interface TraceHop {
  id: string;
  /** The hop that it is listed under. */
  parent: string | null;
  depth: number;
  space: string;
  kind: "post" | "send" | "reply" | "change" | "schedule" | "hook" | "request" | null;
  /** `program/stream`, or a request's method and host. */
  to: string | null;
  /** A `hidden` hop is in a space that the token is not for. A request that has ended is `done` if it has no error and got a status below 400. */
  status: "done" | "failed" | "pending" | "hidden" | "unknown";
  /** A request has one if it was given up or cancelled. Its statuses are in `attempts`. */
  error: EventError["code"] | null;
  attempt: number | null;
  /** The one that led its space. */
  node: string | null;
  startedAt: number | null;
  finishedAt: number | null;
  /** `loadMs` and `cpuMs` are part of `queueMs` if another node has run the handler. */
  waits: { arrivalMs?: number; queueMs: number; loadMs?: number; cpuMs?: number; commitMs: number } | null;
  /** Those that its run has set, and that are not known to have fired. They may have been cancelled. */
  timers: { to: string; dueAt: number }[];
  /** Beyond ten to one stream, replies that have led to nothing are only counted. */
  omittedReplies: number;
  /** A request's that have ended. `status` is `null` if no answer came. */
  attempts: { startedAt: number; finishedAt: number; status: number | null }[];
}
