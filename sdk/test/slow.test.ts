// Links, nodes and token functions that are slow.
import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { UnsecuredJWT } from "jose";
import { Client, type RequestError } from "tidewell";
import { Admin } from "tidewell/server";
import WebSocket from "ws";
import { Carrier } from "../src/carrier.js";
import { Link } from "../src/link.js";
import type { WebSocketClass } from "../src/socket.js";
import { after, Stop } from "../src/timing.js";
import { pretendNode } from "./pretend.js";
import { eventually, PATIENCE_MS, ROOT, Service } from "./support.js";

describe("slowness", { concurrency: true }, () => {
  test("an answer that keeps coming is waited for, and an upload is given time", async (t) => {
    const asked: unknown[] = [];
    const { url } = await pretendNode(t, async (request, response) => {
      if (request.url === "/healthz") return void response.end();
      asked.push(request.method);
      await request.toArray();
      response.setHeader("content-type", "application/json");
      for (let second = 0; second < 9; second++) {
        if (request.url?.includes("/docs")) response.write(" ");
        await sleep(1000);
      }
      response.end('{"seq":1,"docs":[],"next":null}');
    });
    const client = new Client({ url, space: "s", token: "t", timeoutMs: PATIENCE_MS });
    await Promise.all([client.list("").next(), client.put("large", "x".repeat(900_000))]);
    assert.deepEqual(asked.sort(), ["GET", "POST"]);
  });

  test("a feed's page that keeps coming outlasts the timeout, and one that keeps breaking off does not", async (t) => {
    let pieces = 12;
    const { url } = await pretendNode(t, async (request, response) => {
      if (request.url === "/healthz") return void response.end();
      response.setHeader("content-type", "application/json");
      for (let piece = 0; piece < pieces; piece++) {
        response.write(" ");
        await sleep(500);
      }
      if (pieces === 1) response.destroy();
      else response.end('{"next":"a","more":false,"changes":[]}');
    });
    const admin = new Admin({ url, token: "t", timeoutMs: 4000 });
    assert.equal((await admin.changes("f").next()).value?.next, "a");
    pieces = 1;
    await assert.rejects(admin.changes("f").next(), { name: "UnavailableError" });
  });

  test("a large write leaves a silent node", async (t) => {
    const asked: string[] = [];
    const answer: RequestListener = async (request, response) => {
      asked.push(`${request.headers.host}`);
      await request.toArray();
      if (request.headers.host === asked[0]) return;
      response.setHeader("content-type", "application/json").end('{"seq":1}');
    };
    const url = [(await pretendNode(t, answer)).url, (await pretendNode(t, answer)).url];
    await new Client({ url, space: "s", token: "t", timeoutMs: PATIENCE_MS }).put(
      "large",
      "x".repeat(3_000_000),
    );
    assert.equal(new Set(asked).size, 2);
  });

  test("a large write behind one URL is tried again long before a slow link would have carried it", async () => {
    let copies = 0;
    const fetch = async () => (++copies > 1 ? Response.json({ seq: 1 }) : new Promise<Response>(() => {}));
    const client = new Client({
      url: "http://127.0.0.1:1",
      space: "s",
      token: "t",
      fetch,
      timeoutMs: 100_000,
    });
    assert.equal(await client.put("large", "x".repeat(900_000)), 1);
  });

  test("a token function that takes long to fail ends the watches", async (t) => {
    const [{ url }, failure, errors] = [await pretendNode(t), new Error("no server"), [] as Error[]];
    const token = () => sleep(8000).then(() => Promise.reject(failure));
    const client = new Client({ url, space: "s", token, WebSocket, timeoutMs: 1 });
    t.after(() => client.close());
    client.watch({ ids: ["a"] }, () => {}, { onError: (error) => errors.push(error) });
    await eventually("the error", () => errors.length > 0);
    assert.deepEqual(errors, [failure]);
  });

  test("a token function that takes long to answer starts the watches", async (t) => {
    const { url, sockets } = await pretendNode(t);
    let isAsked = false;
    sockets.on("connection", (socket) =>
      socket.on("message", (text) => (isAsked ||= /watch/.test(`${text}`))),
    );
    // Each call ends only once a later one has taken its place.
    let finishEarlier = () => {};
    const token = () =>
      new Promise<string>((resolve) => {
        finishEarlier();
        finishEarlier = () => resolve("e30.e30.x");
      });
    const client = new Client({ url, space: "s", token, WebSocket });
    t.after(() => client.close());
    client.watch({ ids: ["a"] }, () => {});
    await eventually("the watch", () => isAsked);
  });

  test("tokens that grow old on their way are renewed, however often", async () => {
    const expired = { error: { code: "unauthorized", message: "the token has expired", retryable: false } };
    const token = () => new UnsecuredJWT({}).setExpirationTime(Date.now() / 1000 + 3).encode();
    let attempts = 0;
    const fetch = async () =>
      ++attempts > 2 ? Response.json({ seq: 1 }) : sleep(3000, Response.json(expired, { status: 401 }));
    const client = new Client({
      url: "http://127.0.0.1:1",
      space: "s",
      token,
      fetch,
      timeoutMs: PATIENCE_MS,
    });
    await client.commit({});
    assert.equal(attempts, 3);
  });

  test("a watch's token is renewed before any node refuses it", async (t) => {
    const [{ url, sockets }, tokens] = [await pretendNode(t), new Set()];
    sockets.once("connection", (socket) =>
      socket.on("message", (text) => {
        const { id, token } = JSON.parse(`${text}`);
        if (token && tokens.add(token)) socket.send(JSON.stringify({ id, status: 200 }));
      }),
    );
    const token = () => new UnsecuredJWT({}).setExpirationTime(Date.now() / 1000 + 3).encode();
    const client = new Client({ url, space: "s", token, WebSocket });
    t.after(() => client.close());
    client.watch({ ids: ["a"] }, () => {});
    await eventually("the next token", () => tokens.size > 1);
  });

  test("a watch that no node would take fails, and is not tried for ever", async (t) => {
    const [{ url }, errors] = [await pretendNode(t), [] as Error[]];
    const client = new Client({ url, space: "s", token: "t".repeat(33_000), WebSocket });
    t.after(() => client.close());
    assert.throws(() => client.program("p").watchQuery("q", "x".repeat(10 << 20), () => {}), /limit/);
    client.watch({ ids: ["a"] }, () => {}, { onError: (error) => errors.push(error) });
    await eventually("the error", () => errors.length > 0);
    assert.equal((errors[0] as RequestError).code, "limit_exceeded");
  });

  test("the WebSocket of Node.js keeps no script alive beside a silent node", async (t) => {
    const { url, sockets } = await pretendNode(t);
    sockets.on("connection", (socket) =>
      socket.on("message", (text) => {
        const { id, watch } = JSON.parse(`${text}`);
        if (watch) socket.send(JSON.stringify({ id, seq: 1, reset: true, docs: [] }), () => socket.pause());
      }),
    );
    const code = `import { Client } from "./sdk/src/node/index.ts";
      delete process.getBuiltinModule; // As before version 20.16.
      const client = new Client({ url: "${url}", space: "s", token: "t" });
      await new Promise((resolve) => client.watch({ ids: ["a"] }, resolve));
      setTimeout(() => { client.close(); console.log("finished"); }, 500);`;
    const flags = [
      "--import=tsx",
      "--input-type=module",
      ...("WebSocket" in globalThis ? [] : ["--experimental-websocket"]),
    ];
    const script = new Service(process.execPath, [...flags, "--eval", code], ROOT);
    t.after(() => script.stop());
    await script.prints(/finished/);
    await eventually("the script to end", () => !script.isRunning);
  });
});

test("a timer that is overdue is not set below zero, of which Node.js 24 warns", (t) => {
  const set = t.mock.method(globalThis, "setTimeout");
  after(-5, () => {})();
  assert.equal(set.mock.calls[0]?.arguments[1], 0);
});

test("many bodies whose connections are dead are repeated in time, and a lone node is not probed", async (t) => {
  const requestsFor = async (length: number) => {
    let requests = 0;
    const fetch = async () => (++requests > 20 ? Response.json({ seq: 1 }) : new Promise<Response>(() => {}));
    const client = new Client({
      url: "http://127.0.0.1:1",
      space: "s",
      token: "t",
      fetch,
      timeoutMs: 50_000,
    });
    t.after(() => client.close());
    await Promise.all(Array.from({ length: 20 }, (_, n) => client.put(`d${n}`, "x".repeat(length))));
    return requests;
  };
  assert.deepEqual(await Promise.all([requestsFor(40_000), requestsFor(4000)]), [40, 40]);
});

test("a shared socket's messages are short, and its silence is a timeout", async () => {
  const lengths: number[] = [];
  const send = (text: string) => void lengths.push(text.length);
  const socket = { send, close() {} } as InstanceType<WebSocketClass>;
  const link = new Link("", "t", socket, () => {});
  const errand = { fields: `"body":"${"x".repeat(4000)}"`, patienceMs: 500, onSent() {} };
  const asked = Array.from({ length: 100 }, () => link.ask(errand, new Stop()).catch((error) => error.name));
  socket.onmessage({ data: '{"id":0}' });
  assert.deepEqual(new Set(await Promise.all(asked)), new Set(["TimeoutError"]));
  assert.ok(lengths.length > 0 && Math.max(...lengths) < 21_000, `${lengths}`);
});

test("a busy client leaves the socket of a node that answers 503, behind one URL", async (t) => {
  const { url, sockets } = await pretendNode(t);
  let opened = 0;
  sockets.on("connection", (socket) => {
    const status = opened++ === 0 ? 503 : 200;
    socket.on("message", (text) => {
      const asked = [JSON.parse(`${text}`)].flat();
      socket.send(
        JSON.stringify(asked.map(({ id }) => ({ id, status: id ? status : 200, body: { seq: 1 } }))),
      );
    });
  });
  const carrier = new Carrier("s", () => new Promise(() => {}), WebSocket as never);
  const caller = { firstClaimsBeside() {} };
  const attempt = { url, token: "t", caller, patienceMs: PATIENCE_MS, onSent() {}, onLife() {} } as never;
  const post = (stop = new Stop()) =>
    carrier.attempt({ path: "commit", body: "{}", key: "k" }, attempt, stop);
  // So many requests over HTTP make it busy.
  for (const stop of Array.from({ length: 4 }, () => new Stop())) {
    post(stop).catch(() => {});
    t.after(() => stop.stop(undefined));
  }
  assert.deepEqual([(await post()).status, (await post()).status], [503, 200]);
});

test("a shared socket fails at a message that is not JSON", async () => {
  const socket = { send() {}, close() {} } as never as InstanceType<WebSocketClass>;
  const asked = new Link("", "t", socket, () => {}).ask(
    { fields: "", patienceMs: 500, onSent() {} },
    new Stop(),
  );
  socket.onmessage({ data: "<p>Sign in.</p>" });
  await assert.rejects(asked, /what no node sends/);
});

test("uploads that need most of their timeout are not cut off, and only one has a double", async (t) => {
  // Twenty bodies of 40 kB share 30 kB/s, so each is through after 27 s of its 30.
  const signals: (AbortSignal | null | undefined)[] = [];
  const fetch = (_: unknown, init?: RequestInit) => {
    signals.push(init?.signal);
    return sleep(27_000, Response.json({ seq: 1 }), { signal: init?.signal ?? undefined });
  };
  const client = new Client({ url: "http://127.0.0.1:1", space: "s", token: "t", fetch, timeoutMs: 30_000 });
  t.after(() => client.close());
  const writes = Array.from({ length: 20 }, (_, n) => client.put(`d${n}`, "x".repeat(40_000)));
  await sleep(20_000);
  assert.equal(signals.filter((signal) => !signal?.aborted).length, 21);
  await Promise.all(writes);
});

test("the double of an upload on a dead connection has a token that is still good", async (t) => {
  const now = () => Math.floor(Date.now() / 1000);
  const token = () => new UnsecuredJWT({ sub: "ada", iat: now(), exp: now() + 2 }).encode();
  let first: string | null | undefined;
  const fetch = async (_: unknown, init?: RequestInit) => {
    if (init?.method !== "POST" && init?.method !== "PUT") return new Response("ok");
    const authorization = new Headers(init.headers).get("authorization");
    if (first === undefined) {
      first = authorization;
      return new Promise<Response>(() => {});
    }
    const error = { code: "unauthorized", message: "the token has expired", retryable: false };
    return authorization === first ? Response.json({ error }, { status: 401 }) : Response.json({ seq: 1 });
  };
  const client = new Client({ url: "http://127.0.0.1:1", space: "s", token, fetch, timeoutMs: 60_000 });
  t.after(() => client.close());
  assert.equal(await client.put("d", "x".repeat(17_000)), 1);
});

test("a page uses up its dead idle connections at once", async (t) => {
  const node = Object.getOwnPropertyDescriptor(process.versions, "node") ?? assert.fail();
  Object.defineProperty(process.versions, "node", { value: undefined });
  t.after(() => Object.defineProperty(process.versions, "node", node));
  let [dead, writes] = [6, 0];
  const fetch = async (_: unknown, init?: RequestInit) => {
    if (init?.body) writes++;
    return dead-- > 0 ? new Promise<Response>(() => {}) : Response.json({ seq: 1 });
  };
  await new Client({ url: "http://127.0.0.1:1", space: "s", token: "t", fetch }).put("a", 1);
  assert.equal(writes, 2);
});
