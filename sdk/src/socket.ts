import type { Untyped } from "./context.js";

/** The browsers' `WebSocket`, or the one in the `ws` package. */
export type WebSocketClass = new (
  url: string,
) => {
  send(text: string): void;
  close(): void;
  onopen: Untyped;
  onmessage: Untyped;
  onclose: Untyped;
  onerror: Untyped;
};

/** A close code. */
export const BAD_TOKEN = 4401;

export function openSocket(Socket: WebSocketClass, nodeUrl: string): InstanceType<WebSocketClass> {
  return new Socket(`${nodeUrl.replace("http", "ws")}/v1/connect`);
}
