import type { EventError, Untyped } from "./context.js";

/** The base of the client's errors. `code` is stable, and `message` is for people. */
export class TidewellError extends Error {
  override name = "TidewellError";

  constructor(
    readonly code: string,
    message: string,
    cause?: unknown,
  ) {
    super(message, cause === undefined ? {} : { cause });
  }
}

/** The call was refused, and repeating it as it is will not help. Unless `mayHaveTakenEffect`, it has changed nothing. */
export class RequestError extends TidewellError {
  override name = "RequestError";

  constructor(
    readonly status: number,
    { code, message }: { code: string; message: string },
    /**
     * The refusal of a write is not stored under its key, so it holds only for the copy that met it. A browser or a
     * proxy may have sent another copy before. If you make the write again, use the same `key`.
     */
    readonly mayHaveTakenEffect = false,
    readonly key: string | undefined = undefined,
  ) {
    super(code, message);
  }
}

/** The token is not valid (401), or lacks a right (403). */
export class AuthError extends RequestError {
  override name = "AuthError";
}

/** A document was not at the expected version, so nothing was written. */
export class ConflictError extends RequestError {
  override name = "ConflictError";
}

/** The event ran and failed. Nothing that it wrote or sent happened. */
export class EventFailedError extends TidewellError {
  override name = "EventFailedError";
  declare readonly code: EventError["code"];
  /** Where the program threw, in its own files and lines. */
  readonly programStack: string | undefined;

  constructor(
    readonly eventId: string,
    error: EventError,
  ) {
    super(error.code, error.message);
    this.programStack = error.stack;
  }
}

/** The handler called `ctx.reject(reason, data)`. */
export class RejectedError extends EventFailedError {
  override name = "RejectedError";
  readonly reason: string;
  readonly data: Untyped;

  constructor(eventId: string, error: EventError) {
    super(eventId, error);
    this.reason = error.reason ?? "";
    this.data = error.data;
  }
}

/** A derived value holds an error, which is the `cause`, until one of its inputs changes. */
export class DerivedError extends TidewellError {
  override name = "DerivedError";
  declare readonly cause: EventError;

  constructor(
    readonly id: string,
    cause: EventError,
  ) {
    super("derived_error", `${id} holds an error: ${cause.message}`, cause);
  }
}

/** No final answer came. A write may or may not have taken effect: repeat it under `key`. */
export class UnavailableError extends TidewellError {
  override name = "UnavailableError";

  constructor(
    readonly key: string | undefined,
    cause: unknown,
  ) {
    const advice = key === undefined ? "" : `; it may have taken effect, so repeat it under the key ${key}`;
    super("unavailable", `the request got no final answer (${describe(cause)})${advice}`, cause);
  }
}

/** The event is accepted and runs exactly once, but the wait for its outcome has ended. */
export class PendingError extends TidewellError {
  override name = "PendingError";

  constructor(
    readonly eventId: string,
    cause: unknown,
  ) {
    super("pending", `the event ${eventId} is accepted, but its outcome is not known yet`, cause);
  }
}

function describe(cause: unknown): string {
  return cause instanceof Error ? cause.message : String(cause);
}
