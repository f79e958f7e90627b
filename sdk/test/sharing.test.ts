import assert from "node:assert/strict";
import { after, test } from "node:test";
import { UnavailableError } from "tidewell";
import { signToken } from "tidewell/server";
import WebSocket from "ws";
import type Sample from "./sample.js";
import { Cluster, eventually } from "./support.js";

const cluster = await Cluster.start(3, 1);
const signingKey = await cluster.command("token", "--signing-key");
after(() => cluster.stop());

/** A class of sockets that keeps them, and notes each message of requests that they send. */
function observed() {
  const sockets: WebSocket[] = [];
  const batches: { socket: WebSocket; requests: number; length: number }[] = [];
  class Observed extends WebSocket {
    constructor(url: string) {
      super(url);
      sockets.push(this);
    }

    override send(text: string) {
      if (text.includes('"method"'))
        batches.push({ socket: this, requests: JSON.parse(text).length, length: text.length });
      super.send(text);
    }
  }
  return { Observed, sockets, batches };
}

async function open(options: Parameters<Cluster["client"]>[1], space?: string) {
  const client = cluster.client(space ?? (await cluster.space()), options);
  return { client, sample: client.program<typeof Sample>("sample") };
}

function times<Value>(count: number, make: (index: number) => Promise<Value>): Promise<Value[]> {
  return Promise.all(Array.from({ length: count }, (_, index) => make(index)));
}

function assertEachOnce(results: number[]): void {
  assert.deepEqual(
    results.sort((a, b) => a - b),
    results.map((_, index) => index + 1),
  );
}

test("a few requests need no socket, and many share few messages on sockets that then close", async () => {
  const { Observed, sockets, batches } = observed();
  const { sample } = await open({ WebSocket: Observed });
  await times(3, () => sample.call("nothing"));
  assert.equal(sockets.length, 0);

  assertEachOnce(await times(5000, () => sample.call("add", { by: 1 })));
  assert.ok(batches.reduce((sum, it) => sum + it.requests, 0) >= 4996);
  const isFilledAtOnce = (socket: WebSocket) => {
    const own = batches.filter((it) => it.socket === socket);
    const full = own.slice(0, own.findIndex((it) => it.length < 16 * 1024) + 1);
    return full.reduce((sum, it) => sum + it.requests, 0) === 1024;
  };
  assert.ok(sockets.some(isFilledAtOnce), `${batches.map((it) => it.requests)}`);
  const exact = await times(20, () => sample.call("next", { after: 2n ** 64n }));
  assert.deepEqual(new Set(exact), new Set([2n ** 64n + 1n]));
  await eventually("the sockets to close", () => sockets.every((it) => it.readyState === WebSocket.CLOSED));
});

test("posts go to the leader, but only if the client was given its URL", async () => {
  const space = await cluster.space();
  const leader = async () => {
    const { leader } = JSON.parse(await cluster.command("status", "--space", space, "--json"));
    return cluster.nodes.find((node) => node.name === leader)?.url ?? assert.fail();
  };
  const lastUsed = async (url: string[]) => {
    const { Observed, sockets } = observed();
    const { sample } = await open({ WebSocket: Observed, url }, space);
    await sample.call("nothing");
    await times(20, () => sample.call("nothing"));
    return new URL(sockets.at(-1)?.url.replace("ws", "http") ?? "").origin;
  };
  const urls = cluster.nodes.map((node) => node.url);
  for (let followed = 0; followed < 8; ) {
    // A new cluster moves its leaders about.
    const [before, used, since] = [await leader(), await lastUsed(urls), await leader()];
    if (before === since) assert.equal(used, before, `client ${++followed}`);
  }
  const executor = cluster.nodes.find((node) => node.role === "executor")?.url ?? assert.fail();
  assert.equal(await lastUsed([executor]), executor);
});

test("posts whose answers are lost with their socket take effect once, and in order if awaited", async () => {
  let breaks = 0;
  class Brittle extends WebSocket {
    override emit(event: string, ...parts: unknown[]) {
      if (event !== "message" || !`${parts[0]}`.includes('"seq"') || breaks >= 5) {
        return this.readyState === WebSocket.OPEN || event !== "message" ? super.emit(event, ...parts) : true;
      }
      breaks++;
      this.terminate();
      return true;
    }
  }
  const { sample } = await open({ WebSocket: Brittle });
  const pairs = await times(200, async () => {
    const [first, second] = [await sample.post("add", { by: 1 }), await sample.post("add", { by: 1 })];
    return [await first.result(), await second.result()] as const;
  });
  assert.ok(breaks === 5 && pairs.every(([first, second]) => first < second));
  assertEachOnce(pairs.flat());
});

test("where no WebSocket gets through, requests use HTTP", async () => {
  class Blocked extends WebSocket {
    constructor(url: string) {
      super(url.replace("/v1/connect", "/healthz"));
    }
  }
  const { sample } = await open({ WebSocket: Blocked });
  assertEachOnce(await times(40, () => sample.call("add", { by: 1 })));
});

test("writes that find no WebSocket take turns", async () => {
  let [fetches, release] = [0, () => {}];
  const released = new Promise<void>((resolve) => (release = resolve));
  const { client } = await open({
    url: cluster.nodes[0]?.url,
    tenant: 0,
    WebSocket: class {
      constructor() {
        throw new Error("forbidden");
      }
    } as never,
    fetch(url, init) {
      fetches++;
      return released.then(() => fetch(url, init));
    },
  });
  const all = times(300, (index) => client.put(`${index}`, 1));
  await new Promise(setImmediate);
  assert.equal(fetches, 256);
  release();
  await all;
});

test("a socket's token is renewed when it is refused, and a final refusal is no unknown outcome", async () => {
  const space = await cluster.space();
  const sign = (expiresInSeconds: number) =>
    signToken({ signingKey, space, user: "ada", can: ["post"], expiresInSeconds });
  const tokens = [await sign(-1), await sign(900)];
  const { sample } = await open({ token: () => tokens.shift() ?? assert.fail("renewed twice") }, space);
  assertEachOnce(await times(40, () => sample.call("add", { by: 1 })));
  const expired = await open({ token: await sign(-1) }, space);
  await times(40, () => assert.rejects(expired.sample.call("nothing"), { name: "AuthError", status: 401 }));
});

test("a post that is aborted while it waits for its socket is never sent", async () => {
  const controller = new AbortController();
  class Aborting extends WebSocket {
    constructor(url: string) {
      super(url);
      this.once("open", () => controller.abort());
    }
  }
  const { client, sample } = await open({ WebSocket: Aborting, url: cluster.nodes[0]?.url });
  const overHttp = times(4, () => sample.call("add", { by: 1 }));
  const aborted = sample.call("add", { by: 100 }, { signal: controller.signal });
  await assert.rejects(aborted, { name: "AbortError" });
  await overHttp;
  await times(20, () => sample.call("nothing"));
  assert.equal(await client.get("count"), 4);
});

test("while nodes refuse, a crowd of requests is repeated only within a budget", async () => {
  let attempts = 0;
  const fetch = async () => new Response(`${++attempts}`, { status: 503 });
  const { sample } = await open({ tenant: 0, fetch }, "refused");
  const began = Date.now();
  await times(2000, () =>
    assert.rejects(sample.post("nothing", null, { timeoutMs: 1000 }), UnavailableError),
  );
  const budget = 10 + (Date.now() - began) / 10;
  assert.ok(attempts <= 2000 + budget, `${attempts} attempts`);
});

test("a client refuses requests beyond 100,000 under way", async () => {
  let release = (_: string) => {};
  const token = new Promise<string>((resolve) => {
    release = resolve;
  });
  const fetch = async () => Response.json({ id: "full~1", seq: 1, status: "accepted" });
  const { sample } = await open({ token: () => token, fetch }, "full");
  const waiting = times(100_000, () => sample.post("nothing").catch(String));
  await assert.rejects(sample.post("nothing"), { name: "RequestError", code: "overloaded" });
  release("no token");
  const complaint = "TypeError: the token function gave something that is no token";
  assert.deepEqual(new Set(await waiting), new Set([complaint]));
  assert.equal(await sample.post("nothing").catch(String), complaint);
});

test("a write that throws a plain abort is never sent, whenever the abort comes", async () => {
  const { sample } = await open({ WebSocket });
  let mayHaveRun = 0;
  for (let turns = 0; turns < 12; turns++) {
    const abort = new AbortController();
    // These make the next share a socket.
    const others = times(8, () => sample.call("nothing"));
    const call = sample.call("add", { by: 1 }, { signal: abort.signal }).catch((error) => error);
    for (let turn = 0; turn < turns; turn++) await null;
    abort.abort();
    if ((await call) !== abort.signal.reason) mayHaveRun++;
    await others;
  }
  assert.equal(mayHaveRun, 0);
  assert.equal(await sample.call("add", { by: 1 }), 1);
});

test("many reads take turns, and those that hang hold up no others for long", async () => {
  const hanging: (() => void)[] = [];
  const { client } = await open({
    url: cluster.nodes[0]?.url,
    async fetch(url, init) {
      if (`${url}${init?.body}`.includes("hangs"))
        await new Promise<void>((resolve) => hanging.push(resolve));
      return fetch(url, init);
    },
  });
  await client.put("a", 1);
  const [many, last] = [times(300, () => client.get("hangs")), client.get("a")];
  await new Promise(setImmediate);
  assert.equal(hanging.length, 256);
  assert.equal(await last, 1);
  const release = setInterval(() => hanging.pop()?.());
  await many.finally(() => clearInterval(release));
});
