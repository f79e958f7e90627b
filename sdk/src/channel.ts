// What carries a client's watches to one node: a WebSocket if one opens, and else HTTP.
import type { Untyped } from "./context.js";
import { TidewellError } from "./errors.js";
import { newAborter } from "./platform.js";
import {
  answerOfClose,
  BAD_TOKEN,
  DOUBTED_TOKEN,
  hangUp,
  joiningParts,
  openSocket,
  type WebSocketClass,
} from "./socket.js";
import { Streams } from "./streams.js";
import { after } from "./timing.js";

export interface Channel {
  /** The node answers with a status. */
  present(id: number, token: string): void;
  watch(id: number, subject: { fields: string }): void;
  reach(id: number, seq: number): void;
  cancel(id: number): void;
}

export interface Hearer {
  /** A later channel replaces an earlier one, and knows nothing of it. */
  onOpen(channel: Channel): void;
  /** Without a message, it is only a sign of life. */
  onMessage(message?: Untyped): void;
  /** Nothing is awaited of the node just now. */
  onRest(): void;
  onFailure(error: unknown): void;
}

export interface Network {
  fetch: typeof fetch;
  Socket: WebSocketClass | undefined;
}

/** The id of the messages that end a whole channel. */
export const CHANNEL_ID = 0;
const SOCKET_HEAD_START_MS = 1500;
/** The first is short, since the node may only have been starting. */
const SOCKET_RETRY_MS = { first: 2000, longest: 300_000 };

/** Returns a function that closes whatever has been opened. */
export function connect(url: string, { fetch, Socket }: Network, hearer: Hearer): () => void {
  const aborter = newAborter();
  let socket: InstanceType<WebSocketClass> | undefined;
  let streams: Streams | undefined;
  let [isSettled, hasTriedHttp, hasHttpFailed] = [false, false, false];
  let retryMs = SOCKET_RETRY_MS.first;
  let stopRetry: (() => void) | undefined;
  const fail = (problem: string) => hearer.onFailure(new TidewellError("unavailable", problem));

  const isUp = async () => {
    const response = await fetch(`${url}/healthz`, { signal: aborter.signal });
    await response.text();
    return response.status < 500;
  };

  async function tryHttp(): Promise<void> {
    if (hasTriedHttp) return;
    hasTriedHttp = true;
    hasHttpFailed = !(await isUp().catch(() => false));
    if (isSettled || (hasHttpFailed && socket)) return;
    if (hasHttpFailed) return fail(`cannot reach ${url}`);
    streams = new Streams(url, fetch, hearer);
    hearer.onOpen(streams);
  }

  function onNoSocket(): void {
    socket = undefined;
    if (isSettled) return;
    if (hasHttpFailed) return void fail(`cannot reach ${url}`);
    stopRetry = Socket && after(retryMs, trySocket);
    retryMs = Math.min(4 * retryMs, SOCKET_RETRY_MS.longest);
    void tryHttp();
  }

  function trySocket(): void {
    try {
      socket = Socket && openSocket(Socket, url);
    } catch {
      // A page's security policy may forbid WebSockets.
    }
    const tried = socket;
    if (!tried) return void onNoSocket();
    tried.onerror = tried.onclose = () => socket === tried && onNoSocket();
    tried.onopen = () => {
      isSettled = true;
      stopHeadStart();
      streams?.close();
      tried.onerror = () => fail(`the WebSocket to ${url} failed`);
      tried.onclose = ({ code, reason }: { code: number; reason: string }) =>
        code === BAD_TOKEN || code === DOUBTED_TOKEN
          ? hearer.onMessage({ id: CHANNEL_ID, ...answerOfClose(code, reason) })
          : fail(`${url} closed with ${code} ${reason}`);
      hearer.onOpen(channelOver(tried, hearer));
    };
  }

  const stopHeadStart = after(SOCKET_HEAD_START_MS, tryHttp);
  trySocket();
  return () => {
    isSettled = true;
    stopHeadStart();
    stopRetry?.();
    aborter.abort();
    streams?.close();
    if (socket) hangUp(socket);
  };
}

function channelOver(socket: InstanceType<WebSocketClass>, hearer: Hearer): Channel {
  const [join, send] = [joiningParts(), (message: object) => socket.send(JSON.stringify(message))];
  socket.onmessage = ({ data }: { data: string }) => {
    try {
      hearer.onMessage(join(data));
    } catch (error) {
      hearer.onFailure(error);
    }
  };
  return {
    present: (id, token) => send({ id, token, parts: true }),
    watch: (id, subject) => socket.send(`{"id":${id},${subject.fields}}`),
    reach: (id, reach) => send({ id, reach }),
    cancel: (id) => send({ id, cancel: true }),
  };
}
