// What carries a client's watches to one node: a WebSocket if one carries messages, and else HTTP.
//
// The first WebSocket is used as soon as it opens. Once HTTP is in use, one must first bring an answer to the token.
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
import { after, LOST_MS } from "./timing.js";

export interface Channel {
  /** The node answers with a status. */
  present(id: number, token: string): void;
  watch(id: number, subject: { fields: string }): void;
  reach(id: number, seq: number): void;
  cancel(id: number): void;
  /** A request, if the channel is a way to the node that others do not take. */
  get?(id: number, path: string): void;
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
export function connect(
  url: string,
  { fetch, Socket }: Network,
  hearer: Hearer,
  startsWithHttp: boolean,
): () => void {
  const aborter = newAborter();
  let socket: InstanceType<WebSocketClass> | undefined;
  let streams: Streams | undefined;
  let [isSettled, hasTriedHttp, hasHttpFailed] = [false, false, false];
  let retryMs = SOCKET_RETRY_MS.first;
  /** The socket is the channel, though nothing has come through it yet. */
  let isOnTrust = false;
  let stopTimer: (() => void) | undefined;
  const stopHeadStart = after(SOCKET_HEAD_START_MS, tryHttp);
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
    if (isOnTrust) hasTriedHttp = false;
    if (isSettled || isOnTrust || (hasHttpFailed && socket)) return;
    if (hasHttpFailed) return fail(`cannot reach ${url}`);
    streams = new Streams(url, fetch, hearer);
    hearer.onOpen(streams);
  }

  function dropSocket(): void {
    const dropped = socket;
    [socket, isOnTrust] = [undefined, false];
    stopTimer?.();
    if (dropped) hangUp(dropped);
  }

  function onNoSocket(): void {
    if (isSettled) return;
    dropSocket();
    if (hasHttpFailed) return void fail(`cannot reach ${url}`);
    stopTimer = Socket && after(retryMs, trySocket);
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
    const [join, channel] = [joiningParts(), channelOver(tried)];
    const onLoss = (problem: string) => socket === tried && (isSettled ? fail(problem) : onNoSocket());
    tried.onerror = () => onLoss(`the WebSocket to ${url} failed`);
    tried.onclose = ({ code, reason }: { code: number; reason: string }) =>
      socket === tried && (isSettled || isOnTrust) && (code === BAD_TOKEN || code === DOUBTED_TOKEN)
        ? hearer.onMessage({ id: CHANNEL_ID, ...answerOfClose(code, reason) })
        : onLoss(`${url} closed with ${code} ${reason}`);
    tried.onopen = () => {
      if (streams) {
        stopTimer = after(LOST_MS, onNoSocket);
        return channel.present(CHANNEL_ID, streams.token);
      }
      isOnTrust = true;
      stopHeadStart();
      hearer.onOpen(channel);
    };
    tried.onmessage = ({ data }: { data: string }) => {
      if (socket !== tried) return;
      try {
        if (!isSettled) {
          settle();
          if (streams) hearer.onOpen(channel);
        }
        hearer.onMessage(join(data));
      } catch (error) {
        hearer.onFailure(error);
      }
    };
  }

  function settle(): void {
    isSettled = true;
    stopHeadStart();
    stopTimer?.();
    aborter.abort();
    streams?.close();
  }

  if (startsWithHttp) onNoSocket();
  else trySocket();
  return () => {
    settle();
    dropSocket();
  };
}

function channelOver(socket: InstanceType<WebSocketClass>): Channel {
  const send = (message: object) => socket.send(JSON.stringify(message));
  return {
    present: (id, token) => send({ id, token, parts: true }),
    watch: (id, subject) => socket.send(`{"id":${id},${subject.fields}}`),
    reach: (id, reach) => send({ id, reach }),
    cancel: (id) => send({ id, cancel: true }),
    get: (id, path) => send({ id, method: "GET", path }),
  };
}
