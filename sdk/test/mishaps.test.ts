import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { after, type TestContext, test } from "node:test";
import { Client, UnavailableError } from "tidewell";
import WebSocket, { WebSocketServer } from "ws";
import { Cluster, eventually, PATIENCE_MS, unkept } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

const EXPIRED = { error: { code: "unauthorized", message: "the token has expired", retryable: false } };

async function open(t: TestContext, options: Parameters<Cluster["client"]>[1] = {}) {
  const client = cluster.client(await cluster.space(), options);
  t.after(() => client.close());
  return client;
}

/** The URL of a server that speaks only WebSocket, and does what the test says with each message. */
async function pretendNode(
  t: TestContext,
  onMessage: (message: { id: number; token?: string; watch?: { ids: string[] } }, socket: WebSocket) => void,
) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket) =>
    socket.on("message", (text) => onMessage(JSON.parse(`${text}`), socket)),
  );
  t.after(() => {
    for (const socket of server.clients) socket.terminate();
    server.close();
  });
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a watched query's arguments are written as a query's are, when the call is made", async (t) => {
  class Factor {
    toJSON() {
      return 3;
    }
  }
  const client = await open(t);
  const sample = client.program("sample");
  await client.put("count", 5);
  assert.throws(() => sample.watchQuery("times", { by: Number.NaN }, () => {}), TypeError);
  const args: { by: unknown } = { by: new Factor() };
  const answer = new Promise((resolve, onError) => sample.watchQuery("times", args, resolve, { onError }));
  args.by = 0;
  assert.equal(await answer, 15);
});

test("a repeat under the key of an unknown outcome is not said to have changed nothing", async (t) => {
  let isLossy = true;
  const client = await open(t, {
    tenant: 0,
    fetch: (url, init) => (isLossy ? Promise.reject(controller.abort()) : unkept(fetch(url, init))),
  });
  let controller = new AbortController();
  let key = "k";
  const post = (signal?: AbortSignal) => client.program("later").post("add", null, { key, signal });
  await assert.rejects(post(controller.signal), UnavailableError);
  isLossy = false;
  const error = await post().catch((error) => error);
  assert.deepEqual([error.name, error.key, error.cause?.code], ["UnavailableError", "k", "not_found"]);

  key = "unused";
  controller = new AbortController();
  isLossy = true;
  await assert.rejects(post(controller.signal), UnavailableError);
  isLossy = false;
  await client.program("sample").post("nothing", null, { key });
  await assert.rejects(post(), { name: "RequestError" });
});

test("a key that is left open during another call under it stays open when that is refused", async (t) => {
  const controller = new AbortController();
  let first: Promise<unknown> | undefined;
  let attempts = 0;
  const client = await open(t, {
    tenant: 0,
    async fetch(url, init) {
      if (++attempts === 2) throw controller.abort();
      // The other call begins and ends within this attempt.
      first ??= assert.rejects(post(controller.signal), UnavailableError);
      await first;
      return unkept(fetch(url, init));
    },
  });
  const post = (signal?: AbortSignal) => client.program("later").post("add", null, { key: "k", signal });
  for (const _ of ["the overlapping call", "a later one"]) {
    const error = await post().catch((error) => error);
    assert.deepEqual([error.name, error.cause?.code], ["UnavailableError", "not_found"]);
  }
});

test("one node's 401 fails no call while another takes the token", async (t) => {
  for (const token of [cluster.token, () => cluster.token]) {
    let wrong: string | undefined;
    const client = await open(t, {
      token,
      tenant: 0,
      async fetch(url, init) {
        wrong ??= new URL(`${url}`).origin;
        return `${url}`.startsWith(`${wrong}/`) ? Response.json(EXPIRED, { status: 401 }) : fetch(url, init);
      },
    });
    await client.put("count", 1);
    assert.equal(await client.get("count"), 1);
  }
});

test("one node's 401 ends no watch while another takes the token", async (t) => {
  const refusing = await pretendNode(t, (_, socket) => socket.close(4401, EXPIRED.error.message));
  let wrong: string | undefined;
  class Misled extends WebSocket {
    constructor(url: string) {
      wrong ??= url;
      super(url === wrong ? refusing.replace("http", "ws") : url);
    }
  }
  const client = await open(t, { WebSocket: Misled });
  await new Promise((resolve, onError) => client.watch({ ids: ["count"] }, resolve, { onError }));
});

test("a token that is well signed, but is refused for each watch, ends them", async (t) => {
  const node = () =>
    pretendNode(t, ({ id, watch }, socket) =>
      socket.send(JSON.stringify(watch ? { id, status: 401, body: EXPIRED } : { id, status: 200 })),
    );
  const client = new Client({ url: [await node(), await node()], space: "s", token: "t", WebSocket });
  t.after(() => client.close());
  const errors: string[] = [];
  client.watch({ ids: ["a"] }, () => {}, { onError: (error) => errors.push(error.name) });
  await eventually("the error", () => errors[0] === "AuthError");
});

test("a watch that waits for its first state outlasts any number of tokens", async (t) => {
  const failed = { error: { code: "load_failed", message: "it cannot be read", retryable: false } };
  const [expiry, failure] = [
    { status: 401, body: EXPIRED },
    { status: 500, body: failed },
  ];
  const answers = [expiry, failure, expiry, failure, expiry];
  let [tokens, watches, hasEnded] = [0, 0, false];
  const url = await pretendNode(t, ({ id, watch }, socket) => {
    const answer = watch ? answers[watches++] : { status: 200 };
    if (answer) socket.send(JSON.stringify({ id, ...answer }));
  });
  const token = () => `e30.e30.${tokens++}`;
  const client = new Client({ url, space: "s", token, WebSocket });
  t.after(() => client.close());
  client.watch({ ids: ["a"] }, () => {}, { onError: () => {}, onEnd: () => (hasEnded = true) });
  await eventually("the last try", () => hasEnded || watches > answers.length);
  assert.deepEqual([hasEnded, tokens], [false, 4]);
});

test("a token function that goes on failing ends the watches, but not while no node can be reached", async (t) => {
  const [failure, errors] = [new Error("signed out"), [] as Error[]];
  let attempts = 0;
  class Offline extends WebSocket {
    constructor(url: string) {
      super(++attempts <= 3 ? url.replace("/v1/connect", "/healthz") : url);
    }
  }
  const fetch = () => Promise.reject(new Error("offline"));
  const client = await open(t, {
    token: () => Promise.reject(failure),
    WebSocket: Offline,
    fetch,
    timeoutMs: 1,
  });
  client.watch({ ids: ["count"] }, () => {}, { onError: (error) => errors.push(error) });
  await eventually("the error", () => errors.length > 0);
  assert.deepEqual([errors, attempts > 4], [[failure], true]);
});

test("a token function that fails once ends no watch", async (t) => {
  let calls = 0;
  const client = await open(t, { token: () => (++calls === 1 ? assert.fail() : cluster.token) });
  await new Promise((resolve, onError) => client.watch({ ids: ["count"] }, resolve, { onError }));
});

test("a large state comes in small messages, each a sign of life on a slow link", async (t) => {
  let longest = 0;
  class Measuring extends WebSocket {
    constructor(url: string) {
      super(url);
      this.on("message", (text: Buffer) => {
        longest = Math.max(longest, text.length);
      });
    }
  }
  const [client, text] = [await open(t, { WebSocket: Measuring }), "é€😀".repeat(50_000)];
  await client.put("long", text);
  const seen: unknown[] = [];
  client.watch({ ids: ["long"] }, (snapshot) => seen.push(snapshot.get("long")));
  await eventually("the state", () => seen.length > 0);
  await client.put("long", "short");
  await eventually("the change", () => seen.length > 1);
  assert.deepEqual(seen, [text, "short"]);
  assert.ok(longest < 17 * 1024, `${longest} bytes`);
});

test("one watch's 503 restarts no other while those are getting their states", async (t) => {
  const asked: string[] = [];
  const url = await pretendNode(t, ({ id, watch }, socket) => {
    const isRefused = watch && asked.push(...watch.ids) === 2;
    const refusal = { status: 503, body: { error: { code: "unavailable", message: "out of touch" } } };
    const answer = isRefused ? refusal : watch ? { seq: 1, reset: true, docs: [] } : { status: 200 };
    socket.send(JSON.stringify({ id, ...answer }));
  });
  const client = new Client({ url, space: "s", token: "t", WebSocket });
  t.after(() => client.close());
  await Promise.all(["a", "b"].map((id) => new Promise((resolve) => client.watch({ ids: [id] }, resolve))));
  assert.deepEqual(asked, ["a", "b", "b"]);
});

test("a socket is let go without waiting for a node that has fallen silent", async (t) => {
  const url = await pretendNode(t, ({ id, watch }, socket) => {
    if (!watch) return;
    socket.send(JSON.stringify({ id, seq: 1, reset: true, docs: [] }));
    socket.pause();
  });
  let closed: Promise<unknown> | undefined;
  class Patient extends WebSocket {
    constructor(url: string) {
      super(url, { closeTimeout: 2 ** 30 } as WebSocket.ClientOptions);
      closed = once(this, "close");
    }
  }
  const client = new Client({ url, space: "s", token: "t", WebSocket: Patient });
  await new Promise((resolve) => client.watch({ ids: ["a"] }, resolve));
  client.close();
  let hasClosed = false;
  void closed?.then(() => {
    hasClosed = true;
  });
  await eventually("the socket's end", () => hasClosed);
});

test("requests fall back to HTTP also after a WebSocket has worked", async (t) => {
  const sockets: WebSocket[] = [];
  let isBlocked = false;
  class Proxied extends WebSocket {
    constructor(url: string) {
      super(isBlocked ? url.replace("/v1/connect", "/healthz") : url);
      sockets.push(this);
    }
  }
  const client = await open(t, { WebSocket: Proxied, url: cluster.nodes[0]?.url });
  const burst = () => Promise.all(Array.from({ length: 30 }, (_, n) => client.put(`doc/${n}`, n)));
  await burst();
  await eventually("the sockets to close", () => sockets.every((it) => it.readyState === WebSocket.CLOSED));
  isBlocked = true;
  await burst();
  await eventually("a burst that tries no socket", async () => {
    const before = sockets.length;
    await burst();
    return sockets.length === before;
  });
});

/** The first state of a watch at these nodes. */
function firstState(t: TestContext, url: string[], token: string | (() => string)) {
  const client = new Client({ url, space: "s", token, WebSocket, timeoutMs: PATIENCE_MS });
  t.after(() => client.close());
  return new Promise((resolve, onError) => client.watch({ ids: ["a"] }, resolve, { onError }));
}

const stateFor = (id: number) => JSON.stringify({ id, seq: 1, reset: true, docs: [] });

test("a watch outlasts a token function that renews late", async (t) => {
  let asked = 0;
  const url = await pretendNode(t, ({ id, token }, socket) => {
    if (token?.endsWith("old")) socket.close(4401, EXPIRED.error.message);
    else socket.send(token ? JSON.stringify({ id, status: 200 }) : stateFor(id));
  });
  await firstState(t, [url], () => `e30.e30.${++asked < 5 ? "old" : "new"}`);
  assert.equal(asked, 5);
});

test("a watch leaves a node that has no room for it", async (t) => {
  const body = { error: { code: "overloaded", message: "no room for watches", retryable: true } };
  const reached: number[] = [];
  const node = (number: number) =>
    pretendNode(t, ({ id, watch }, socket) => {
      if (!watch) return socket.send(JSON.stringify({ id, status: 200 }));
      reached.push(number);
      if (reached.length > 5) socket.send(JSON.stringify({ id, status: 400, body }));
      else socket.send(number === reached[0] ? JSON.stringify({ id, status: 429, body }) : stateFor(id));
    });
  await firstState(t, [await node(0), await node(1)], "t");
  assert.notEqual(reached.at(-1), reached[0]);
});
