// Nodes that fall silent, and those that only seem to.
import assert from "node:assert/strict";
import { afterEach, beforeEach, describe, mock, type TestContext, test } from "node:test";
import { Client, UnavailableError } from "tidewell";
import type { WebSocketClass } from "../src/socket.js";

const PATIENCE_MS = 120_000;
const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Makes the clock jump to the next timer whenever nothing else can happen. Returns a function that ends that. */
function fakeTime(): () => void {
  const timers = new Set<{ at: number; action(): void }>();
  let now = Date.now();
  for (const clock of [Date, performance]) mock.method(clock, "now", () => now);
  mock.method(globalThis, "clearTimeout", timers.delete.bind(timers));
  mock.method(globalThis, "setTimeout", (action: () => void, ms = 0) => {
    const timer = { at: now + ms, action };
    timers.add(timer);
    return timer;
  });
  let turn = setImmediate(function advance() {
    const at = Math.min(...[...timers].map((timer) => timer.at));
    const next = [...timers].find((timer) => timer.at === at);
    turn = setImmediate(advance);
    if (!next) return;
    timers.delete(next);
    now = at;
    next.action();
  });
  return () => {
    clearImmediate(turn);
    mock.restoreAll();
  };
}

const never = () => new Promise<Response>(() => {});
const done = async () => Response.json({ seq: 1 });

/** Nodes are numbered in the order in which the client first turns to them. */
function clientOf(
  t: TestContext,
  count: number,
  answer: (node: number, isProbe: boolean) => Promise<Response>,
  WebSocket?: WebSocketClass,
) {
  const hosts: string[] = [];
  const writes: { node: number; signal: AbortSignal }[] = [];
  const probes: number[] = [];
  const fetch = (url: unknown, init?: RequestInit) => {
    const { host, pathname } = new URL(`${url}`);
    if (!hosts.includes(host)) hosts.push(host);
    const node = hosts.indexOf(host);
    if (pathname === "/healthz") probes.push(node);
    else writes.push({ node, signal: init?.signal ?? assert.fail() });
    return answer(node, pathname === "/healthz");
  };
  const url = Array.from({ length: count }, (_, node) => `http://127.0.0.1:${node + 1}`);
  const client = new Client({ url, space: "s", token: "t", fetch, WebSocket, timeoutMs: PATIENCE_MS });
  t.after(() => client.close());
  const put = (count: number, value = "") =>
    Promise.all(Array.from({ length: count }, (_, n) => client.put(`d${n}`, value)));
  return { put, writes, probes };
}

/** Makes this a browser, whose WebSockets open after `ms`, if at all. */
function socketsOfABrowser(t: TestContext, ms?: number): WebSocketClass {
  const { node } = process.versions;
  Object.defineProperty(process.versions, "node", { value: undefined });
  t.after(() => Object.defineProperty(process.versions, "node", { value: node }));
  return class {
    onopen?(): void;
    constructor() {
      if (ms) setTimeout(() => this.onopen?.(), ms);
    }
    close() {}
  } as unknown as WebSocketClass;
}

describe("silence", () => {
  let endFakeTime = () => {};
  beforeEach(() => {
    endFakeTime = fakeTime();
  });
  afterEach(() => endFakeTime());

  test("all calls leave a silent node together, for one that has answered", async (t) => {
    // Of the three that it is compared with, one is silent too, and for one a proxy answers.
    const { put, writes, probes } = clientOf(t, 9, async (node) =>
      node < 2 ? never() : node === 2 ? new Response("", { status: 502 }) : done(),
    );
    await Promise.all([put(50), put(1, "x".repeat(3e6))]);
    assert.deepEqual(
      writes.map(({ node }) => node),
      [...Array(51).fill(0), ...Array(51).fill(3)],
    );
    for (const { signal } of writes.slice(0, 50)) assert.match(signal.reason.message, /silent/);
    assert.deepEqual(probes, [0, 0, 1, 2, 3]);
  });

  test("calls that one node has dropped together keep the budget that earlier answers earned", async (t) => {
    const { put, writes } = clientOf(t, 2, async (node): Promise<Response> => {
      if (node === 0 && writes.length > 100) throw new Error("reset");
      return sleep(2000).then(done);
    });
    await put(100);
    const [, repeats] = await Promise.all([put(50), sleep(90).then(() => writes.length - 150)]);
    assert.equal(repeats, 50);
  });

  test("slow handlers are waited for, and share their probes", async (t) => {
    const { put, writes, probes } = clientOf(t, 3, (_, isProbe) => sleep(isProbe ? 0 : 3000).then(done));
    await put(200);
    assert.equal(writes.length, 200);
    assert.ok(probes.length <= 6 && probes.every((node) => node === 0), `${probes}`);
  });

  test("a link that delays every node cuts nothing off", async (t) => {
    const { put, writes } = clientOf(t, 3, (node, isProbe) =>
      sleep(isProbe ? 2500 - 500 * node : 6000).then(done),
    );
    await put(5);
    assert.equal(writes.length, 5);
  });

  test("one failed probe cuts nothing off", async (t) => {
    const { put, writes, probes } = clientOf(t, 3, (_, isProbe): Promise<Response> => {
      if (!isProbe) return sleep(2000).then(done);
      return probes.length === 1 ? Promise.reject(new Error("reset")) : done();
    });
    await put(1);
    assert.equal(writes.length, 1);
  });

  test("a call that keeps its own node's probes out is moved only twice", async (t) => {
    const { put, writes } = clientOf(t, 3, (node, isProbe): Promise<Response> => {
      if (!isProbe) return writes.length < 3 ? never() : sleep(3000).then(done);
      return node === writes.at(-1)?.node ? never() : done();
    });
    await put(1);
    assert.equal(writes.length, 3);
  });

  test("an upload stays with its node while the browser holds its probes and WebSockets back", async (t) => {
    const answer = (node: number, isProbe: boolean) =>
      node > 0 ? done() : isProbe ? never() : sleep(60_000).then(done);
    const { put, writes } = clientOf(t, 2, answer, socketsOfABrowser(t, 5000));
    await put(1, "x".repeat(3e6));
    assert.equal(writes.length, 1);
  });

  test("a browser's calls leave a silent node at once, and its uploads later", async (t) => {
    const { put, writes } = clientOf(t, 2, (node) => (node > 0 ? done() : never()), socketsOfABrowser(t));
    const early = sleep(1500).then(() => writes.length);
    await Promise.all([put(1), put(1, "x".repeat(3e6))]);
    assert.deepEqual([await early, writes.map(({ node }) => node)], [3, [0, 0, 1, 1]]);
  });

  test("a refusal of an upload that was sent twice leaves its outcome open", async (t) => {
    const error = { code: "forbidden", message: "no", retryable: false };
    const { put, writes } = clientOf(t, 1, async (): Promise<Response> => {
      return writes.length === 1 ? never() : Response.json({ error }, { status: 403 });
    });
    await assert.rejects(put(1, "x".repeat(17_000)), UnavailableError);
    assert.ok(writes.length === 2 && writes[0]?.signal.aborted);
  });

  test("a lone node's dead connections are noticed as soon each time, and a slow one is waited for", async () => {
    /** How long each connection stayed open after its last message. It has five, this far apart. */
    const patienceFor = async (gapMs: number) => {
      const waits: number[] = [];
      class Socket {
        onopen?(): void;
        onmessage?(event: { data: string }): void;
        saidAt = 0;
        constructor() {
          setTimeout(() => this.onopen?.());
        }
        async send(text: string) {
          const { id, watch } = JSON.parse(text);
          for (let count = 0; watch && count < 5; count++, await sleep(gapMs)) {
            this.saidAt = Date.now();
            this.onmessage?.({ data: JSON.stringify({ id, seq: 1, reset: true, docs: [] }) });
          }
        }
        close() {
          waits.push(Math.round((Date.now() - this.saidAt) / 1000));
        }
      }
      const client = new Client({
        url: "http://127.0.0.1:1",
        space: "s",
        token: "t",
        WebSocket: Socket as never,
      });
      client.watch({ ids: ["a"] }, () => {});
      await sleep(300_000);
      client.close();
      return waits.slice(0, 3);
    };
    assert.deepEqual(await patienceFor(3000), [10, 10, 10]);
    assert.deepEqual(await patienceFor(12_000), [10, 17, 31]);
  });

  test("a watch leaves a silent node before its connection counts as lost", async () => {
    const watched: string[] = [];
    class Socket {
      onopen?(): void;
      onmessage?(event: { data: string }): void;
      constructor(readonly url: string) {
        setTimeout(() => this.onopen?.());
      }
      send(text: string) {
        const { id, watch } = JSON.parse(text);
        const seq = watch && watched.push(new URL(this.url).host);
        if (seq) this.onmessage?.({ data: JSON.stringify({ id, seq, reset: true, docs: [] }) });
      }
      close() {}
    }
    const fetch = (url: unknown) => (new URL(`${url}`).host === watched[0] ? never() : done());
    const url = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
    const client = new Client({
      url,
      space: "s",
      token: "t",
      fetch,
      WebSocket: Socket as unknown as WebSocketClass,
    });
    client.watch({ ids: ["a"] }, () => {});
    await sleep(4500);
    client.close();
    assert.equal(new Set(watched).size, 2);
  });
});
