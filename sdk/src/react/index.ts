"use client";
// Hooks for React 18 and later. Each takes the client or the typed program, so there is no provider.
import { useCallback, useInsertionEffect, useRef, useState } from "react";
import type { Client } from "../client.js";
import type { Untyped } from "../context.js";
import { stringify } from "../json.js";
import type { Pages } from "../pages.js";
import type {
  Answer,
  Args,
  Derived,
  DerivedName,
  EventOptions,
  Optimistic,
  PagedArgs,
  PagedName,
  PagedRow,
  Payload,
  QueryName,
  RemoteProgram,
  Result,
  Stream,
} from "../remote.js";
import { type HookOptions, runningFor, type Status, useShared } from "./shared.js";

export type { HookOptions, Status };

export interface Watched<Value> extends Status {
  /** `undefined` until it has come, and for a document that does not exist. */
  value: Value | undefined;
}

export interface WatchedPages<Item> extends Status, Pages<Item> {
  /** Does nothing while rows are loading, or if there are no more. */
  loadMore(): void;
}

export interface Caller<Program, Name extends Stream<Program>> {
  /** As the program's `call`. It is the same function in every render. */
  call(
    ...rest: undefined extends Payload<Program, Name>
      ? [payload?: Payload<Program, Name>, options?: EventOptions<Program>]
      : [payload: Payload<Program, Name>, options?: EventOptions<Program>]
  ): Promise<Result<Program, Name>>;
  /** Whether any of its calls is under way. */
  isPending: boolean;
  /** Of the last call that failed, until the next begins. */
  error: Error | undefined;
}

const NO_STATUS: Status = { isLoading: true, isLive: false, error: undefined };
const NO_VALUE: Watched<Untyped> = { ...NO_STATUS, value: undefined };
const NO_ROWS: Status & Pages = { ...NO_STATUS, rows: [], hasMore: false };

export function useDocument<Value = Untyped>(
  client: Client,
  id: string,
  options: HookOptions = {},
): Watched<Value> {
  return useShared(
    client,
    id,
    NO_VALUE,
    (show, events) => ({
      stop: client.watch(
        { ids: [id] },
        (snapshot) => {
          try {
            show({ value: snapshot.get(id) });
          } catch (error) {
            show({ error: error as Error });
          }
        },
        events,
      ),
    }),
    options,
  );
}

export function useDerived<Program, Name extends DerivedName<Program>>(
  program: RemoteProgram<Program>,
  name: Name,
  options: HookOptions = {},
): Watched<Derived<Program, Name>> {
  return useShared(
    program,
    name,
    NO_VALUE,
    (show, events) => ({ stop: program.watch(name, (value) => show({ value }), events) }),
    options,
  );
}

/** `args` are compared as JSON, so they need no `useMemo`. */
export function useQuery<Program, Name extends QueryName<Program>>(
  program: RemoteProgram<Program>,
  name: Name,
  ...[args, options = {}]: undefined extends Args<Program, Name>
    ? [args?: Args<Program, Name>, options?: HookOptions]
    : [args: Args<Program, Name>, options?: HookOptions]
): Watched<Answer<Program, Name>> {
  return useShared(
    program,
    stringify([name, args]),
    NO_VALUE,
    (show, events) => ({
      stop: program.watchQuery(name, args as Args<Program, Name>, (value) => show({ value }), events),
    }),
    options,
  );
}

/** A live list that grows by pages, as `watchPages` follows it. */
export function usePages<Program, Name extends PagedName<Program>>(
  program: RemoteProgram<Program>,
  name: Name,
  args: PagedArgs<Program, Name>,
  { pageSize, ...options }: HookOptions & { pageSize?: number } = {},
): WatchedPages<PagedRow<Program, Name>> {
  const key = stringify([name, args, pageSize]);
  const state = useShared(
    program,
    key,
    NO_ROWS,
    (show, events) => program.watchPages(name, args, show, { ...events, pageSize }),
    options,
  );
  const loadMore = useCallback(() => runningFor(program, key)?.loadMore?.(), [program, key]);
  return { ...state, loadMore };
}

export function useCall<Program, Name extends Stream<Program>>(
  program: RemoteProgram<Program>,
  stream: Name,
  options: {
    optimistic?(payload: Payload<Program, Name>): NoInfer<Optimistic<Program>>;
    timeoutMs?: number;
  } = {},
): Caller<Program, Name> {
  const [pending, setPending] = useState(0);
  const [error, setError] = useState<Error>();
  const latest = useRef(options);
  useInsertionEffect(() => {
    latest.current = options;
  });
  const call = useCallback(
    (payload?: Untyped, more?: EventOptions<Program>) => {
      const { optimistic, timeoutMs } = latest.current;
      const send = async () =>
        (program as Untyped).call(stream, payload, { timeoutMs, optimistic: optimistic?.(payload), ...more });
      setPending((count) => count + 1);
      setError(undefined);
      const result = send();
      // This handles a failure, so a caller that shows `error` need not.
      result.catch(setError).finally(() => setPending((count) => count - 1));
      return result;
    },
    [program, stream],
  );
  return { call: call as Untyped, isPending: pending > 0, error };
}
