import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Optimistic, RejectedError, UnavailableError } from "tidewell";
import { v7 } from "uuid";
import WebSocket from "ws";
import { pretendNode } from "./pretend.js";
import type Sample from "./sample.js";
import { Cluster, eventually, ROOT, run } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

const adding = (by: number): Optimistic<typeof Sample> => ({
  documents: { count: (count = 0) => count + by },
  derive: { double: (double) => double + 2 * by },
  query: { times: (product, args) => product + by * args.by },
});

class Refused extends WebSocket {
  constructor(url: string) {
    super(url.replace("/v1/connect", "/healthz"));
  }
}

/** Three watches of the count, with all that each has shown. `link.post` decides what happens to a call. */
async function open(t: TestContext, Socket: typeof Refused = WebSocket) {
  const space = await cluster.space();
  const link = { post: (send: () => Promise<Response>) => send(), dropsOthers: false };
  const client = cluster.client(space, {
    WebSocket: Socket,
    fetch: (url, init) => {
      if (`${url}`.includes("/streams/")) return link.post(() => fetch(url, init));
      return link.dropsOthers ? Promise.reject(new Error("lost")) : fetch(url, init);
    },
  });
  t.after(() => client.close());
  const sample = client.program<typeof Sample>("sample");
  const shown: [number[], number[], number[]] = [[], [], []];
  // A document comes again with the version of the commit.
  const note = (counts: number[], count: number) => counts.at(-1) === count || counts.push(count);
  client.watch({ ids: ["count"] }, (state) => note(shown[0], state.get("count") ?? 0));
  sample.watch("double", (double) => note(shown[1], double / 2));
  sample.watchQuery("times", { by: 3 }, (product) => shown[2].push(product / 3));
  const allShow = (count: number) => eventually(`${count}`, () => shown.every((it) => it.at(-1) === count));
  await allShow(0);
  const other = cluster.client(space);
  /** Ends with a write that no edit could fake, and then compares all that was shown. */
  const hasShown = async (...counts: number[]) => {
    await other.put("count", 1e6);
    await allShow(1e6);
    assert.deepEqual(shown, Array(3).fill([...counts, 1e6]));
  };
  return { client, sample, other, link, shown, allShow, hasShown };
}

for (const [way, Socket] of [
  ["a WebSocket", WebSocket],
  ["HTTP", Refused],
] as const) {
  test(`an unchanged watch learns that it has reached the client's write, over ${way}`, async (t) => {
    const { client, sample } = await open(t, Socket);
    const [through, calls] = [[0, 0, 0], [] as number[]];
    const options = (at: number) => ({ onCurrent: (seq: number) => void through.splice(at, 1, seq) });
    const first = await client.put("count", 2);
    client.watch({ prefixes: ["count"] }, ({ seq }) => calls.push(seq), options(0));
    sample.watch("double", (_, { seq }) => calls.push(seq), options(1));
    sample.watchQuery("times", { by: 1 }, (_, { seq }) => calls.push(seq), options(2));
    await eventually("the first states", () => calls.length === 3);
    for (let round = 0; round < 3; round++) {
      const seq = await client.put("elsewhere", round);
      await eventually(`seq ${seq}`, () => through.every((it) => it >= seq));
    }
    assert.deepEqual(
      calls.map((seq) => seq >= first),
      [true, true, true],
    );
  });

  test(`a wrong guess ends though the event changes nothing, over ${way}`, async (t) => {
    const { sample, allShow, hasShown } = await open(t, Socket);
    await sample.call("nothing", null, { optimistic: adding(5) });
    await allShow(0);
    await hasShown(0, 5, 0);
  });

  test(`overlapping calls with late and lost answers never go back or count twice, over ${way}`, async (t) => {
    const { sample, other, link, shown, allShow } = await open(t, Socket);
    link.post = async (send) => {
      await sleep(Math.random() * 40);
      const answer = await send();
      await sleep(Math.random() * 120);
      return Math.random() < 0.1 ? assert.fail("lost") : answer;
    };
    const calls = [];
    for (let made = 1; made <= 100; made++) {
      const from = shown.map(({ length }) => length);
      calls.push(
        sample.call("add", { by: 2 }, { optimistic: adding(2) }),
        other.program("sample").call("add", { by: 1000 }),
      );
      await sleep(15);
      const own = shown.map((counts, at) => [
        ...new Set(counts.slice(from[at]).map((count) => count % 1000)),
      ]);
      assert.deepEqual(own, Array(3).fill([2 * made]));
    }
    await Promise.all(calls);
    await allShow(100_200);
    for (const counts of shown)
      assert.deepEqual(
        counts,
        [...new Set(counts)].sort((a, b) => a - b),
      );
  });
}

test("an edit shows at once, and once, when the update comes before the answer", async (t) => {
  const { sample, other, link, shown, hasShown } = await open(t);
  t.after(() => other.close());
  const late: number[] = [];
  link.post = async (send) => {
    const answer = await send();
    sample.watchQuery("times", { by: 1 }, (count) => late.push(count));
    await new Promise((resolve) => other.program("sample").watchQuery("times", { by: 1 }, resolve));
    await sleep(200);
    return answer;
  };
  const called = sample.call("add", { by: 5 }, { optimistic: adding(5) });
  assert.deepEqual(shown, Array(3).fill([0, 5]));
  assert.equal(await called, 5);
  await eventually("the watch that began meanwhile", () => late.length > 0);
  assert.deepEqual(late, [5]);
  await hasShown(0, 5);
});

test("over a slow link without a WebSocket, watches begin though others keep beginning", async (t) => {
  const slowly: typeof fetch = (url, init) => sleep(300).then(() => fetch(url, init));
  const client = cluster.client(await cluster.space(), { WebSocket: Refused, fetch: slowly });
  const begin = () => new Promise((resolve) => client.watch({ ids: ["count"] }, resolve));
  await begin();
  const others = setInterval(begin, 100);
  t.after(() => {
    clearInterval(others);
    client.close();
  });
  assert.ok(await Promise.race([begin(), sleep(20_000, false, { ref: false })]));
});

for (const [way, Socket] of [
  ["a WebSocket", WebSocket],
  ["HTTP", Refused],
] as const) {
  test(`watches go on while a call that edits them gets no answer, over ${way}`, async (t) => {
    const { sample, other, link, allShow, hasShown } = await open(t, Socket);
    link.post = () => Promise.reject(new Error("lost"));
    link.dropsOthers = Socket === WebSocket;
    const call = sample.call("add", { by: 1 }, { optimistic: adding(1), key: "a+b&c%20#" });
    await other.put("count", 20);
    await allShow(21);
    let hasArrived = false;
    link.post = async (send) => {
      await send();
      hasArrived = true;
      throw new Error("lost");
    };
    await eventually("the post", () => hasArrived);
    await eventually("the event", async () => (await other.get("count")) === 21);
    await other.put("count", 30);
    await allShow(30);
    [link.post, link.dropsOthers] = [(send) => send(), false];
    await call;
    await hasShown(0, 1, 21, 30);
  });
}

test("the edit of a call that fails unheard is taken back", async (t) => {
  const { sample, other, link, allShow, hasShown } = await open(t);
  let hasArrived = false;
  link.post = async (send) => {
    hasArrived = (await send()).status === 422;
    throw new Error("lost");
  };
  const call = sample.call("add", { by: -1 }, { optimistic: adding(-1) });
  await eventually("the failure", () => hasArrived);
  await other.put("count", 20);
  await allShow(20);
  link.post = (send) => send();
  await assert.rejects(call, RejectedError);
  await hasShown(0, -1, 20);
});

/** Its inquiries fail, as before an upgrade is finalized. */
class Unanswered extends WebSocket {
  override send(text: string): void {
    super.send(text.replace("/events?key=", "/unknown?key="));
  }
}

test("a watch that stands still for a call's answer says that it is not current", async (t) => {
  const { client, sample, other, link, allShow } = await open(t, Unanswered);
  const statuses: boolean[] = [];
  client.watch({ ids: ["count"] }, () => {}, { onStatus: (isLive) => statuses.push(isLive) });
  await eventually("the first state", () => statuses.length > 0);
  link.post = () => Promise.reject(new Error("lost"));
  const call = sample.call("add", { by: 1 }, { optimistic: adding(1) });
  await other.put("count", 20);
  await eventually("the status", () => statuses.length > 1);
  link.post = (send) => send();
  await Promise.all([call, allShow(21)]);
  assert.deepEqual(statuses, [true, false, true]);
});

test("a failure takes back its own edit and no other", async (t) => {
  const { sample, hasShown } = await open(t);
  const refused = sample.call("add", { by: -1 }, { optimistic: adding(-1) });
  await Promise.all([
    sample.call("add", { by: 5 }, { optimistic: adding(5) }),
    assert.rejects(refused, RejectedError),
  ]);
  await hasShown(0, -1, 4, 5);
});

for (const lost of ["request", "answer"]) {
  test(`an edit whose ${lost} is lost stays until its event has run once, and a repeat adds none`, async (t) => {
    const { sample, other, link, allShow, hasShown } = await open(t);
    link.post = async (send) => {
      if (lost === "answer") await send();
      throw new Error("lost");
    };
    const add = () => sample.call("add", { by: 5 }, { optimistic: adding(5), key: "k", timeoutMs: 300 });
    await assert.rejects(add(), UnavailableError);
    await assert.rejects(add(), UnavailableError);
    link.post = (send) => send();
    await eventually("the event", async () => (await other.get("count")) === 5);
    await other.put("count", 7);
    await allShow(7);
    await hasShown(0, 5, 7);
  });
}

test("a repeat adds no edit after the client has pursued the call to its end", async (t) => {
  const { sample, other, link, allShow, hasShown } = await open(t);
  link.post = () => Promise.reject(new Error("lost"));
  const optimistic = adding(5);
  const { key } = await sample.call("add", { by: 5 }, { optimistic, timeoutMs: 300 }).catch((error) => error);
  link.post = (send) => send();
  await eventually("the event", async () => (await other.get("count")) === 5);
  await other.put("count", 7);
  await allShow(7);
  assert.equal(await sample.call("add", { by: 5 }, { optimistic, key }), 5);
  await hasShown(0, 5, 7);
});

test("a repeat adds no edit for what another client has done under its key", async (t) => {
  const { sample, other, allShow, hasShown } = await open(t);
  for (const [key, count] of [
    [v7({ msecs: Date.now() - 60_000 }), 5],
    [v7({ msecs: Date.now() - 3_600_000 }), 10],
  ] as const) {
    await other.program("sample").call("add", { by: 5 }, { key });
    await allShow(count);
    assert.equal(await sample.call("add", { by: 5 }, { optimistic: adding(5), key }), count);
  }
  await hasShown(0, 5, 10);
});

test("the edit of a listener's call follows the one that the listener was shown", async (t) => {
  const { client, sample } = await open(t);
  const append = (letter: string) =>
    sample.call("nothing", null, { optimistic: { documents: { text: (text = "") => text + letter } } });
  const [calls, shown] = [[] as unknown[], [] as unknown[]];
  await new Promise((resolve) =>
    client.watch({ ids: ["text"] }, (state) => resolve(state.get("text") === "a" && calls.push(append("b")))),
  );
  client.watch({ ids: ["text"] }, (state) => shown.push(state.get("text")));
  await eventually("the first state", () => shown.length > 0);
  await Promise.all([append("a"), ...calls]);
  assert.deepEqual(shown.slice(0, 3), [undefined, "a", "ab"]);
});

test("an abort takes the edit back, and nothing more is sent", async (t) => {
  const [{ sample, link, hasShown }, aborter] = [await open(t), new AbortController()];
  let posts = 0;
  link.post = () => Promise.reject(aborter.abort(++posts));
  await assert.rejects(sample.call("add", { by: 5 }, { optimistic: adding(5), signal: aborter.signal }));
  await sleep(200);
  await hasShown(0, 5, 0);
  assert.equal(posts, 1);
});

test("others' writes show under the edit of an event that is slow", async (t) => {
  let outcome: object = { status: "accepted" };
  const { url, sockets } = await pretendNode(t, async (_, response) => {
    const body = JSON.stringify({ id: "e", seq: 2, ...outcome });
    await sleep(10);
    response.setHeader("content-type", "application/json").end(body);
  });
  let push = (_seq: number, _value: number) => {};
  sockets.on("connection", (socket) =>
    socket.on("message", (text) => {
      const { id, watch } = JSON.parse(`${text}`);
      if (!watch) return;
      push = (seq, value) =>
        socket.send(JSON.stringify({ id, seq, reset: true, docs: [{ id: "count", version: seq, value }] }));
      push(1, 0);
    }),
  );
  const [client, shown] = [cluster.client("s", { url }), [] as number[]];
  t.after(() => client.close());
  client.watch({ ids: ["count"] }, (state) => shown.push(state.get("count") ?? 0));
  await eventually("the first state", () => shown.length > 0);
  const called = client.program<typeof Sample>("sample").call("add", { by: 5 }, { optimistic: adding(5) });
  push(3, 100);
  await eventually("both", () => shown.at(-1) === 105);
  outcome = { status: "failed", error: { code: "rejected", message: "no" } };
  await assert.rejects(called, RejectedError);
  assert.deepEqual(shown, [0, 5, 105, 100]);
});

test("an edit may change its copy, make and delete documents, and leaves the others as they are", async (t) => {
  const { client, sample } = await open(t);
  await client.commit({ set: { "a/1": { tags: ["x"] }, "a/2": {}, "a/3": {} } });
  const shown: { id: string; value: unknown }[][] = [];
  client.watch({ prefixes: ["a/"] }, (state) =>
    shown.push(state.list().map(({ id, value }) => ({ id, value }))),
  );
  await eventually("the first state", () => shown.length > 0);
  const tag = (doc: { tags: string[] }) => doc.tags.push("y") && doc;
  const documents = { "a/1": tag, "a/2": () => undefined, "a/4": () => 4, b: () => 5 };
  await assert.rejects(sample.call("fail", null, { optimistic: { documents } }));
  const before = { "a/1": { tags: ["x"] }, "a/2": {}, "a/3": {} };
  assert.deepEqual(
    shown.map((docs) => Object.fromEntries(docs.map(({ id, value }) => [id, value]))),
    [before, { "a/1": { tags: ["x", "y"] }, "a/3": {}, "a/4": 4 }, before],
  );
  assert.equal(shown[1]?.[1]?.value, shown[0]?.[2]?.value);
});

test("an edit of the wrong shape is refused before anything is sent", async (t) => {
  const { sample, hasShown } = await open(t);
  for (const optimistic of [() => {}, { queries: {} }, { documents: { count: 5 } }]) {
    await assert.rejects(
      sample.call("add", { by: 1 }, { optimistic: optimistic as never }),
      /takes `documents`/,
    );
  }
  await hasShown(0);
});

test("a client whose clock is behind by the retention writes, once and in order, except under an old key of the user's", async () => {
  const space = await cluster.space();
  const code = `import { Client } from "./sdk/src/index.ts"; import WebSocket from "ws"; import { v7 } from "uuid";
    const wallClock = Date.now;
    Date.now = () => wallClock() - 3 * 86_400_000;
    const client = new Client({ ...${JSON.stringify({ url: cluster.nodes[0]?.url, space, token: cluster.token })}, WebSocket });
    const add = (options) => client.program("sample").call("add", { by: 1 }, options);
    await client.put("count", 100);
    await Promise.all(Array.from({ length: 50 }, () => add()));
    const ordered = await Promise.all([1, 2, 3].map(() => add({ optimistic: {} })));
    console.log(ordered.join(), await add({ key: v7() }).catch((error) => error.code));`;
  const printed = await run(process.execPath, ["--import=tsx", "--input-type=module", "--eval", code], ROOT);
  assert.equal(printed, "151,152,153 key_expired");
});

test("known_issue_a_key_that_another_tab_has_used shows its edit twice", async (t) => {
  const [{ sample, other, allShow, hasShown }, key] = [await open(t), "k"];
  await other.program("sample").call("add", { by: 5 }, { key });
  await allShow(5);
  await sample.call("add", { by: 5 }, { optimistic: adding(5), key });
  await allShow(5);
  await hasShown(0, 5, 10, 5);
});
