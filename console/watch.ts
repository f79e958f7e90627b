// A watch, over a WebSocket of its own. As server-sent events it would take one of the six connections
// that all tabs share, and their requests would wait in vain.
import { nodeUrl } from "./address.js";
import { type Api, ApiError, type Doc, pause } from "./api.js";
import { parse } from "./json.js";

export type Update = { seq: number; reset: boolean; docs: Doc[] };
type Subject = { space: string; prefixes: string[] };
type Listener = (update: Update) => void;

/** A quiet connection carries `{}` every 3 s. */
const SILENCE_MS = 20_000;
const PROBE_PAUSE_MS = 1000;
const PROBE_MS = 3000;
const BAD_TOKEN = 4401;

/** The node is away, or a proxy before it passes no WebSockets. */
export class NeverOpened extends Error {}

/** Fails as soon as it cannot tell that `listener` has the newest state. */
export async function watch(api: Api, subject: Subject, listener: Listener): Promise<never> {
  api.checkToken();
  const end = new AbortController();
  const ending = api.until(end.signal);
  try {
    return await Promise.race([listen(ending, subject, listener), probe(ending)]);
  } finally {
    end.abort();
  }
}

/** Notices a node that hangs long before a watch's silence would. */
async function probe(api: Api): Promise<never> {
  for (;;) {
    await pause(PROBE_PAUSE_MS);
    await api.send("GET", "/healthz", PROBE_MS);
  }
}

function listen({ token, signal }: Api, subject: Subject, listener: Listener): Promise<never> {
  signal.throwIfAborted();
  const socket = new WebSocket(`${nodeUrl().replace("http", "ws")}/v1/connect`);
  let silence: ReturnType<typeof setTimeout> | undefined;
  let [missingParts, joined] = [0, ""];
  let hasOpened = false;
  return new Promise<never>((_, fail) => {
    const lose = (why: string) => fail(hasOpened ? new Error(why) : new NeverOpened(why));
    const heard = () => {
      clearTimeout(silence);
      silence = setTimeout(() => lose("the watch has fallen silent"), SILENCE_MS);
    };
    heard();
    signal.addEventListener("abort", () => fail(signal.reason));
    socket.onopen = () => {
      hasOpened = true;
      socket.send(JSON.stringify({ id: 0, token, parts: true }));
      socket.send(JSON.stringify({ id: 1, watch: subject }));
    };
    socket.onclose = ({ code, reason: message }) =>
      code === BAD_TOKEN
        ? fail(new ApiError({ code: "unauthorized", message }))
        : lose("the watch has ended");
    socket.onmessage = ({ data }) => {
      heard();
      joined += data;
      if (--missingParts > 0) return;
      const message = parse(joined);
      [missingParts, joined] = [message.parts ?? 0, ""];
      if (message.body?.error) fail(new ApiError(message.body.error));
      else if (message.docs) listener(message);
    };
  }).finally(() => {
    clearTimeout(silence);
    socket.close();
  });
}
