// Components that ask for the same thing share one watch. Rendering starts none: only a mounted component does.
import { useCallback, useEffect, useRef, useSyncExternalStore } from "react";
import type { Untyped } from "../context.js";
import { after } from "../timing.js";
import type { WatchOptions } from "../watch.js";

export interface Status {
  /** Nothing has come yet, neither a value nor an error. */
  isLoading: boolean;
  /** The watch is connected and current. While it is not, the last value stays. */
  isLive: boolean;
  /** What the query or derived value gave in place of a value, or why the watch has ended. */
  error: Error | undefined;
}

export interface HookOptions {
  /** Watches nothing. */
  skip?: boolean;
  /** When the arguments change, goes on giving the last result, with `isLoading` and not `isLive`, until the next has come. */
  keepPrevious?: boolean;
}

export interface Running {
  stop(): void;
  loadMore?(): void;
}

type Start<State> = (show: (news: Partial<State>) => void, options: WatchOptions) => Running;

interface Store {
  state: Untyped;
  listeners: Set<() => void>;
  running?: Running;
  stopLingering?: () => void;
}

/** A component that takes another's place, or that StrictMode mounts twice, finds the watch still there. */
const LINGER_MS = 100;

/** By client or program, and then by what is watched. */
const stores = new WeakMap<object, Map<string, Store>>();

export const runningFor = (owner: object, key: string): Running | undefined =>
  stores.get(owner)?.get(key)?.running;

/** `start` must depend only on `owner` and `key`. `blank` is a constant: the state before anything has come. */
export function useShared<State extends Status>(
  owner: object,
  key: string,
  blank: State,
  start: Start<State>,
  { skip, keepPrevious }: HookOptions,
): State {
  // biome-ignore lint/correctness/useExhaustiveDependencies: see above
  const listen = useCallback(
    (listener: () => void) => (skip ? () => {} : subscribe(owner, key, blank, start, listener)),
    [owner, key, skip],
  );
  const read = (): State => (!skip && stores.get(owner)?.get(key)?.state) || blank;
  const state = useSyncExternalStore(listen, read, () => blank);
  const isBlank = Object.entries(blank).every(
    ([name, it]) => name === "isLive" || (state as Untyped)[name] === it,
  );
  const previous = useRef<{ owner: object; state: State }>(undefined);
  useEffect(() => {
    if (skip) previous.current = undefined;
    else if (!isBlank) previous.current = { owner, state };
  });
  if (skip) return { ...blank, isLoading: false };
  // Another client may be another user's.
  const kept = keepPrevious && isBlank && previous.current?.owner === owner && previous.current;
  return kept ? { ...kept.state, isLoading: true, isLive: false } : state;
}

function subscribe<State extends Status>(
  owner: object,
  key: string,
  blank: State,
  start: Start<State>,
  listener: () => void,
): () => void {
  const byKey = stores.get(owner) ?? new Map<string, Store>();
  const store: Store = byKey.get(key) ?? { state: blank, listeners: new Set() };
  store.running ??= run(store, start);
  stores.set(owner, byKey.set(key, store));
  store.stopLingering?.();
  store.listeners.add(listener);
  return () => {
    store.listeners.delete(listener);
    if (store.listeners.size > 0) return;
    store.stopLingering = after(LINGER_MS, () => {
      byKey.delete(key);
      store.running?.stop();
    });
  };
}

function run<State extends Status>(store: Store, start: Start<State>): Running {
  const change = (news: Partial<Status>) => {
    if (Object.entries(news).every(([name, value]) => store.state[name] === value)) return;
    store.state = { ...store.state, ...news };
    for (const listener of [...store.listeners]) listener();
  };
  let isLive = false;
  return start((news) => change({ isLoading: false, isLive, error: undefined, ...news }), {
    onStatus(isNowLive) {
      isLive = isNowLive;
      change({ isLive });
    },
    onError: (error) => change({ error, isLoading: false }),
    // The next component to mount starts it again, as StrictMode's does after a cleanup that closes the client.
    onEnd() {
      store.running = undefined;
      change({ isLive: false });
    },
  });
}
