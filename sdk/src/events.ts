// Posting events, and following them to their outcomes.
import type { Request } from "./carrier.js";
import type { EventError, Untyped } from "./context.js";
import { EventFailedError, PendingError, RejectedError } from "./errors.js";
import { stringify } from "./json.js";
import { checkedId, checkedName } from "./names.js";
import type { BatchedEvent, PostOptions } from "./remote.js";
import { now } from "./timing.js";
import { keyOf, type Terms, type Transport } from "./transport.js";

export type EventRequest = Request & { key: string };

export interface Done {
  status: "done";
  result: Untyped;
  commitSeq: number;
}

type EventState = { id: string } & ({ status: "accepted" } | Done | { status: "failed"; error: EventError });

export interface Waiting extends Terms {
  /** Is asked before each request how long the node may hold it. */
  nextSliceMs?(): number;
  /** The last request found the event unfinished. */
  onUnfinished?(): void;
}

/** A longer wait is made of several requests, so that a node that hangs is noticed. */
export const WAIT_SLICE_MS = 3000;

export function eventRequest(
  program: string,
  stream: string,
  payload: unknown,
  options: PostOptions,
): EventRequest {
  return {
    path: `programs/${program}/streams/${checkedName(stream)}`,
    body: stringify(payload),
    ...headersFor(options),
  };
}

export function batchRequest(events: readonly BatchedEvent[], options: PostOptions): EventRequest {
  const texts = events.map(({ program, stream, payload, key }) => {
    const head = JSON.stringify({ program: checkedName(program), stream: checkedName(stream), key });
    return `${head.slice(0, -1)},"payload":${stringify(payload)}}`;
  });
  return { path: "events", body: `{"events":[${texts.join(",")}]}`, gives: "events", ...headersFor(options) };
}

const headersFor = ({ key, traceparent }: PostOptions) => ({
  ...keyOf({ key }),
  // The node would ignore it, but no header could carry it there.
  traceparent: traceparent && /^[!-~]+$/.test(traceparent) ? traceparent : undefined,
});

export async function call(transport: Transport, request: EventRequest, waiting: Waiting): Promise<Done> {
  // The node answers in time for the caller to learn that the event is accepted.
  request.waitMs = Math.max(
    0,
    Math.min(waiting.nextSliceMs?.() ?? WAIT_SLICE_MS, (waiting.deadline - now()) / 2),
  );
  const state = await transport.request(request, waiting);
  if (state.status === "accepted") waiting.onUnfinished?.();
  return state.status === "done" ? state : follow(transport, state.id, state, waiting);
}

export async function follow(
  transport: Transport,
  id: string,
  known: EventState | undefined,
  waiting: Waiting,
): Promise<Done> {
  const path = `events/${checkedId(id, "an event's id")}`;
  const ask = (waitMs?: number) => transport.request({ path, waitMs }, waiting);
  let state: EventState = known ?? (await ask());
  while (state.status === "accepted") {
    // Any other error would invite the caller to post the event again.
    state = await ask(waiting.nextSliceMs?.() ?? WAIT_SLICE_MS).catch((cause) => {
      throw new PendingError(id, cause);
    });
    if (state.status === "accepted") waiting.onUnfinished?.();
  }
  if (state.status === "done") return state;
  throw new (state.error.code === "rejected" ? RejectedError : EventFailedError)(id, state.error);
}
