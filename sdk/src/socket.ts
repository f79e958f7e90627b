import { withTerminate } from "./built-in-socket.js";
import type { Untyped } from "./context.js";
import { parse } from "./json.js";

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

/** What HTTP would answer in place of one of those. */
export function answerOfClose(code: number, message: string): { status: number; body: Untyped } {
  const [status, name] = code === BAD_TOKEN ? [401, "unauthorized"] : [503, "unavailable"];
  return { status, body: { error: { code: name, message, retryable: status === 503 } } };
}

export function openSocket(Socket: WebSocketClass, nodeUrl: string): InstanceType<WebSocketClass> {
  return withTerminate(() => new Socket(`${nodeUrl.replace("http", "ws")}/v1/connect`));
}

/** Asks for a WebSocket. A refusal is an answer too, since a silent node gives none. Returns a function that ends it. */
export function knock(Socket: WebSocketClass, nodeUrl: string, onAnswer: () => void): () => void {
  try {
    const socket = openSocket(Socket, nodeUrl);
    socket.onopen = socket.onerror = onAnswer;
    return () => {
      socket.onopen = socket.onerror = () => {};
      hangUp(socket);
    };
  } catch {
    // A page's security policy may forbid WebSockets.
    return () => {};
  }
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
