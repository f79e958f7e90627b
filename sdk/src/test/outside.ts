// The server that stands for every host. The engine brings it each request, with the real address in a header.
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { TidewellError } from "../errors.js";

/** `now` is the fake time. `Response.error()` stands for a failure of the network. */
export type OnRequest = (
  request: Request,
  from: { space: string; now: number },
) => Response | Promise<Response>;

const ENVELOPE = "tidewell-envelope";
const HEAD_BYTES = 1 << 20;
/** No request is tried again after it. */
const FAILED_DEPENDENCY = 424;

export class Outside {
  /** The requests that `onRequest` has yet to answer, as `METHOD URL`. */
  readonly unanswered = new Map<ServerResponse, string>();
  readonly #server = createServer({ maxHeaderSize: HEAD_BYTES, requireHostHeader: false } as object);
  #mistakes: unknown[] = [];

  constructor(private readonly onRequest: OnRequest = refuse) {
    this.#server.on("request", (message, reply) =>
      this.#answer(message, reply).catch((mistake) => {
        this.#mistakes.push(mistake);
        reply.writeHead(FAILED_DEPENDENCY).end();
      }),
    );
    this.#server.on("connection", (socket) => socket.unref());
  }

  /** Returns its port. */
  async listen(): Promise<number> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return (this.#server.unref().address() as AddressInfo).port;
  }

  /** Throws the first that `onRequest` has made since the last call. */
  throwMistake(): void {
    const mistakes = this.#mistakes.splice(0);
    if (mistakes.length > 0) throw mistakes[0];
  }

  close(): void {
    // In Node.js 18, `close` returns nothing.
    this.#server.close();
    this.#server.closeAllConnections();
  }

  async #answer(message: IncomingMessage, reply: ServerResponse): Promise<void> {
    const { [ENVELOPE]: envelope, ...fields } = message.headersDistinct;
    const bytes = await buffer(message).catch(() => undefined);
    // Either the engine has given it up, or it is not the engine's.
    if (!envelope || !bytes) return void reply.destroy();
    const { method, url, space, now } = JSON.parse(`${envelope}`);
    const headers = Object.entries(fields).map(([name, values = []]): [string, string] => [
      name,
      values.join(", "),
    ]);
    this.unanswered.set(reply, `${method} ${url}`);
    reply.on("close", () => this.unanswered.delete(reply));
    const response = await this.onRequest(requestOf(method, url, headers, bytes), { space, now });
    if (typeof response?.arrayBuffer !== "function") {
      throw new TypeError(`\`onRequest\` must return a Response, and did not for ${method} ${url}`);
    }
    if (response.type === "error") return void reply.destroy();
    if (response.bodyUsed)
      throw new TypeError(`\`onRequest\` has returned a Response that was used, for ${method} ${url}`);
    const head = [...response.headers].filter(([name]) => !/^(content-length|transfer-encoding)$/.test(name));
    // It would be the real one.
    reply.sendDate = false;
    reply.writeHead(response.status, head.flat());
    if (method === "HEAD" || !response.body) return void reply.end();
    reply.flushHeaders();
    await pass(response.body.getReader(), reply).catch(() => reply.destroy());
  }
}

/** Each chunk goes out as it comes. A body that fails cuts the answer off there. */
async function pass(body: ReadableStreamDefaultReader<Uint8Array>, reply: ServerResponse): Promise<void> {
  const cancel = () => body.cancel().catch(() => {});
  if (reply.destroyed) return cancel();
  reply.on("close", cancel);
  for (let chunk = await body.read(); !chunk.done; chunk = await body.read()) {
    await new Promise((written) => reply.write(chunk.value, written));
  }
  reply.end();
}

function requestOf(method: string, url: string, headers: [string, string][], bytes: Buffer): Request {
  const body = new Uint8Array(bytes);
  if (!["GET", "HEAD"].includes(method)) return new Request(url, { method, headers, body });
  if (body.length === 0) return new Request(url, { method, headers });
  // A program may send a body with these, which the constructor refuses.
  return Object.defineProperty(new Request(url, { method: "POST", headers, body }), "method", {
    value: method,
  });
}

function refuse({ method, url }: Request): never {
  const message = `a program has made the request ${method} ${url}, so testCluster needs an \`onRequest\``;
  throw new TidewellError("unexpected_request", message);
}
