// The WebSocket that is built into Node.js waits for ever for a silent node's close frame, and has no `terminate`.
// Its connection shows on the diagnostics channels of its HTTP library, so it can be ended there.
import type { Untyped } from "./context.js";
import { defaults } from "./platform.js";

const REQUEST_MADE = "undici:request:create";
const REQUEST_SENT = "undici:client:sendHeaders";

/** For the request of each handshake, what takes its connection. */
let takers: WeakMap<object, (connection: Untyped) => void> | undefined;

/** Gives a socket of Node.js a `terminate`. Any other stays as it is. */
export function withTerminate<Socket extends { close(): void; terminate?(): void }>(
  open: () => Socket,
): Socket {
  const requests: object[] = [];
  const note = ({ request }: Untyped) => requests.push(request);
  let socket: Socket;
  defaults.channels?.subscribe(REQUEST_MADE, note);
  try {
    socket = open();
  } finally {
    defaults.channels?.unsubscribe(REQUEST_MADE, note);
  }
  const [handshake] = requests;
  if (!handshake || socket.terminate) return socket;
  if (!takers) {
    takers = new WeakMap();
    defaults.channels.subscribe(REQUEST_SENT, ({ request, socket }: Untyped) =>
      takers?.get(request)?.(socket),
    );
  }
  let connection: Untyped;
  takers.set(handshake, (taken) => {
    // One of HTTP/2 carries other requests too.
    if (taken.alpnProtocol !== "h2") connection = taken;
  });
  socket.terminate = () => {
    socket.close();
    connection?.destroy();
  };
  return socket;
}
