import { withTerminate } from "./built-in-socket.js";
import type { Untyped } from "./context.js";
import { parse } from "./json.js";
import { after } from "./timing.js";

/** The browsers' `WebSocket`, or the one in the `ws` package. */
export type WebSocketClass = new (
  url: string,
) => {
  send(text: string): void;
  close(): void;
  terminate?(): void;
  onopen: Untyped;
  onmessage: Untyped;
  onclose: Untyped;
  onerror: Untyped;
};

/** Close codes. */
export const BAD_TOKEN = 4401;
export const DOUBTED_TOKEN = 4503;
const KNOCK_MS = 4000;

/** What HTTP would answer in place of one of those. */
export function answerOfClose(code: number, message: string): { status: number; body: Untyped } {
  const [status, name] = code === BAD_TOKEN ? [401, "unauthorized"] : [503, "unavailable"];
  return { status, body: { error: { code: name, message } } };
}

export function openSocket(Socket: WebSocketClass, nodeUrl: string): InstanceType<WebSocketClass> {
  return withTerminate(() => new Socket(`${nodeUrl.replace("http", "ws")}/v1/connect`));
}

/** Resolves if the node takes a WebSocket. */
export function knock(Socket: WebSocketClass, nodeUrl: string): Promise<void> {
  return new Promise((resolve, reject) => {
    const socket = openSocket(Socket, nodeUrl);
    const end = (settle: () => void) => () => {
      cancel();
      settle();
      hangUp(socket);
    };
    const cancel = after(KNOCK_MS, end(reject));
    socket.onopen = end(resolve);
    socket.onerror = end(reject);
  });
}

/** `close` keeps the process alive while the node is silent. */
export function hangUp(socket: InstanceType<WebSocketClass>): void {
  if (socket.terminate) socket.terminate();
  else socket.close();
}

/** Returns a function that takes a socket's messages, and gives each whole one. A long one comes in parts. */
export function joiningParts(): (text: string) => Untyped {
  let [missing, joined] = [0, ""];
  return (text) => {
    joined += text;
    if (--missing > 0) return undefined;
    const message = parse(joined);
    [missing, joined] = [message.parts ?? 0, ""];
    return missing > 0 ? undefined : message;
  };
}
