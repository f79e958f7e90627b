import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  AuthError,
  ConflictError,
  DerivedError,
  RejectedError,
  RequestError,
  type Snapshot,
  UnavailableError,
} from "tidewell";
import { type Right, signToken } from "tidewell/server";
import WebSocket from "ws";
import type Sample from "./sample.js";
import { Cluster, eventually, unkept } from "./support.js";

const cluster = await Cluster.start(1, 1);
const signingKey = await cluster.command("token", "--signing-key");
after(() => cluster.stop());

async function open(options: Parameters<Cluster["client"]>[1] = {}, space?: string) {
  const client = cluster.client(space ?? (await cluster.space()), options);
  return { client, sample: client.program<typeof Sample>("sample"), space: client.space };
}

function sign(space: string, can: Right[], expiresInSeconds?: number) {
  return signToken({ signingKey, space, user: "ada", can, expiresInSeconds });
}

/** Sends each request, and loses the answers for which `lose` is true. */
function lossy(lose: (url: string) => boolean): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!lose(`${url}`)) return response;
    await response.text();
    throw new TypeError("the connection broke");
  };
}

test("a query can be asked and watched", async (t) => {
  const { sample } = await open({ WebSocket });
  const seen: number[] = [];
  t.after(sample.watchQuery("times", { by: 10 }, (answer) => seen.push(answer)));
  await sample.call("add", { by: 2 });
  assert.equal(await sample.query("times", { by: 3 }), 6);
  await assert.rejects(sample.query("times", { by: -1 }), (error) => {
    return error instanceof DerivedError && error.cause.reason === "negative";
  });
  await eventually("the new answer", () => seen.at(-1) === 20);
});

test("results, derived values and failures arrive as their types say", async () => {
  const { client, sample } = await open();
  assert.equal(await sample.call("add", { by: 2 }), 2);
  const accepted = await sample.post("add", { by: 3 });
  assert.match(accepted.key, /^[0-9a-f]{8}-[0-9a-f]{4}-7/);
  assert.deepEqual([await accepted.result(), await client.result(accepted.id)], [5, 5]);
  assert.deepEqual([await sample.get("double"), await sample.get("missing")], [10, null]);
  assert.equal(await sample.call("nothing"), null);
  assert.equal(typeof (await sample.call("now")).at, "string");
  assert.equal(await sample.call("next", { after: 2n ** 64n }), 2n ** 64n + 1n);
  assert.deepEqual(await sample.call("echo", [2 ** 60, 2n ** 60n]), [2 ** 60, 2n ** 60n]);

  await assert.rejects(sample.call("add", { by: -1 }), (error) => {
    return error instanceof RejectedError && error.reason === "negative" && error.data.by === -1;
  });
  await assert.rejects(sample.call("fail"), { code: "handler_threw", programStack: /at fail \(.*:18:/ });
  await assert.rejects(client.program("nobody").call("add"), { name: "RequestError", status: 404 });
  await assert.rejects(client.program("nobody").get("double"), { code: "not_found" });
  await sample.call("add", { by: 8 });
  await assert.rejects(sample.get("double"), DerivedError);
});

test("documents are read, listed and committed under any id", async () => {
  const { client } = await open();
  const ids = ["..", "__proto__", "a b+c?d#e%", "\uffff", "\u{10000}"];
  for (const id of ids) await client.put(id, { id }, { ifVersion: 0 });
  const listed = [];
  for await (const { value } of client.list("", { pageSize: 2 })) listed.push(value.id);
  assert.deepEqual(listed, ids);
  const snapshot = await client.read(["absent", ...[...ids].reverse()]);
  assert.deepEqual(
    snapshot.list().map(({ id }) => id),
    ids,
  );

  const commit = {
    expect: { "..": snapshot.version(".."), absent: 0 },
    set: { absent: null },
    delete: [".."],
  };
  await client.commit(commit);
  assert.deepEqual([await client.get("absent"), await client.get("..")], [null, undefined]);
  await assert.rejects(client.commit(commit), ConflictError);
  await assert.rejects(client.put("absent", undefined), TypeError);
  await client.delete("never-there");
});

test("an id with dot segments is no way to another document or request", async () => {
  const { client } = await open();
  for (const id of ["b", "a/../b", ".."]) await client.put(id, id);
  await client.delete("./b");
  for (const id of ["b", "a/../b", ".."]) assert.equal(await client.get(id), id);
  for (const id of ["", ".", ".."]) await assert.rejects(client.result(id), /not an event's id/);
});

test("a post or commit whose answer is lost takes effect once", async () => {
  let requests = 0;
  const { client, sample } = await open({ tenant: 0, fetch: lossy(() => ++requests % 3 !== 0) });
  assert.equal(await sample.call("add", { by: 1 }), 1);
  const version = await client.put("doc", 1, { ifVersion: 0 });
  await client.delete("doc", { ifVersion: version });
  assert.equal(await client.get("count"), 1);
});

test("an unknown outcome is never reported as a refusal, and can be repeated under its key", async () => {
  const { sample, space } = await open();
  const tokens = [await sign(space, ["post"]), await sign(space, ["post"], -1)];
  const sent: string[] = [];
  const loseFirst = lossy(() => sent.length === 1);
  const expiring = await open(
    {
      token: tokens[0],
      tenant: 0,
      fetch(url, init) {
        const headers = new Headers(init?.headers);
        headers.set("authorization", `Bearer ${tokens[sent.push(`${url}`) - 1]}`);
        return loseFirst(url, { ...init, headers });
      },
    },
    space,
  );
  const error = await expiring.sample.call("add", { by: 1 }).catch((error) => error);
  assert.ok(error instanceof UnavailableError && error.cause instanceof AuthError);
  const again = await open({ token: tokens[0] }, space);
  assert.equal(await again.sample.call("add", { by: 1 }, { key: error.key }), 1);
  assert.equal(await sample.get("double"), 2);
});

test("a refusal that is not kept is not final while an earlier attempt may still arrive", async () => {
  let attempts = 0;
  const loseFirst = lossy(() => ++attempts === 1);
  const { client } = await open({ tenant: 0, fetch: (url, init) => unkept(loseFirst(url, init)) });
  const post = () => client.program("later").call("add", null);
  const error = await post().catch((error) => error);
  assert.ok(error instanceof UnavailableError && error.cause instanceof RequestError);
  assert.equal(error.cause.code, "not_found");
  await assert.rejects(post(), { name: "RequestError", code: "not_found" });
});

test("time running out and aborting say what is known", async () => {
  const { client, sample, space } = await open();
  const cut = await open({ fetch: lossy((url) => url.includes("/events/")) }, space);
  const accepted = await cut.sample.post("add", { by: 1 });
  await assert.rejects(accepted.result({ timeoutMs: 200 }), { name: "PendingError", eventId: accepted.id });
  assert.equal(await client.result(accepted.id), 1);

  const hung = await open({ tenant: 0, fetch: () => new Promise(() => {}) }, space);
  await assert.rejects(hung.sample.call("nothing", null, { key: "k", timeoutMs: 200 }), {
    code: "unavailable",
    key: "k",
  });
  await assert.rejects(sample.call("add", { by: 1 }, { signal: AbortSignal.abort() }), {
    name: "AbortError",
  });
  assert.equal(await client.get("count"), 1);
});

test("signed tokens carry their rights, and a refused one is renewed", async () => {
  const space = await cluster.space();
  const tokens = [await sign(space, ["post:sample/add"], -1), await sign(space, ["post:sample/add"])];
  const { client, sample } = await open(
    { token: () => tokens.shift() ?? assert.fail("renewed twice") },
    space,
  );
  assert.deepEqual((await Promise.all([1, 1, 1].map((by) => sample.call("add", { by })))).sort(), [1, 2, 3]);
  await assert.rejects(client.get("count"), { name: "AuthError", status: 403 });
  const expired = await open({ token: () => sign(space, ["read"], -1) }, space);
  await assert.rejects(expired.client.get("count"), { name: "AuthError", status: 401 });
  await assert.rejects(signToken({ signingKey: "", space, user: "ada", can: [] }), TypeError);
});

test("a watch shows whole states, deletions and errors", async (t) => {
  const { client, sample } = await open();
  t.after(() => client.close());
  const [snapshots, doubles]: [Snapshot[], unknown[]] = [[], []];
  const stop = client.watch({ ids: ["count"], prefixes: ["tasks/"] }, (snapshot) => snapshots.push(snapshot));
  sample.watch("double", (value) => doubles.push(value), { onError: (error) => doubles.push(error.name) });
  await client.commit({ set: { "tasks/1": 2n ** 60n, "tasks/2": 2, other: 3 } });
  const both = await eventually("two tasks", () => snapshots.find((it) => it.docs.size === 2));
  await client.commit({ set: { count: 13 }, delete: ["tasks/2"] });
  await eventually("the deletion", () => snapshots.at(-1)?.get("count") && doubles.at(-1) === "DerivedError");
  assert.deepEqual(
    snapshots
      .at(-1)
      ?.list("tasks/")
      .map(({ value }) => value),
    [2n ** 60n],
  );
  assert.equal(both.get("tasks/2"), 2);

  stop();
  await sample.call("add", { by: 1 });
  await eventually("the value to recover", () => doubles.at(-1) === 28);
  assert.equal(snapshots.at(-1)?.get("count"), 13);
});

test("a watch outlives its tokens, and ends visibly without one", async (t) => {
  const space = await cluster.space();
  let signed = 0;
  const { client } = await open({ token: () => sign(space, ["read:count"], ++signed && 2) }, space);
  const fixed = await open({ token: await sign(space, ["read"], 1) }, space);
  t.after(() => client.close());
  const errors: string[] = [];
  const onError = (error: Error) => errors.push(`${(error as AuthError).status}`);
  let count: unknown;
  client.watch({ ids: ["count"] }, (snapshot) => {
    count = snapshot.get("count");
  });
  client.watch({ ids: ["other"] }, () => assert.fail("it may not read this"), { onError });
  fixed.client.watch({ ids: ["count"] }, () => {}, { onError });
  await eventually("renewals and errors", () => signed > 2 && errors.length === 2);
  await cluster.client(space).put("count", 7);
  await eventually("the update", () => count === 7);
  assert.deepEqual(errors.sort(), ["401", "403"]);
});

test("a watch that reconnects is not shown an older state that one connection alone has", async (t) => {
  const sockets: WebSocket[] = [];
  let first: string | undefined;
  /** The second connection is answered with the first one's first state. */
  class Stale extends WebSocket {
    override emit(event: string, ...parts: unknown[]) {
      if (event === "open") sockets.push(this);
      const message = event === "message" && JSON.parse(`${parts[0]}`);
      if (message.reset) first ??= `${parts[0]}`;
      if (message.reset && sockets.length === 2)
        parts[0] = JSON.stringify({ ...JSON.parse(`${first}`), id: message.id });
      return super.emit(event, ...parts);
    }
  }
  const { client } = await open({ WebSocket: Stale });
  t.after(() => client.close());
  const [counts, statuses]: [unknown[], boolean[]] = [[], []];
  client.watch({ ids: ["count"] }, (it) => counts.push(it.get("count")), {
    onStatus: (live) => statuses.push(live),
  });
  await eventually("the first state", () => counts.length > 0);
  await client.put("count", 1);
  await eventually("the update", () => counts.at(-1) === 1);
  sockets[0]?.terminate();
  await eventually("a third connection", () => statuses.length > 1 && statuses.at(-1));
  assert.deepEqual([...new Set(counts)], [undefined, 1]);
  assert.deepEqual([counts.at(-1), sockets.length], [1, 3]);
});

test("a watch follows a space that was rolled back, also to a seq that it has shown", async (t) => {
  const sockets: WebSocket[] = [];
  let restored: { seq: number; docs: unknown[] } | undefined;
  class Restored extends WebSocket {
    override emit(event: string, ...parts: unknown[]) {
      if (event === "open") sockets.push(this);
      const message = event === "message" && JSON.parse(`${parts[0]}`);
      if (message.reset && restored) parts[0] = JSON.stringify({ ...message, ...restored });
      return super.emit(event, ...parts);
    }
  }
  const { client } = await open({ WebSocket: Restored });
  t.after(() => client.close());
  await client.put("count", 0);
  await client.put("count", 1);
  let count: unknown;
  client.watch({ ids: ["count"] }, (it) => {
    count = it.get("count");
  });
  await eventually("the first state", () => count === 1);
  for (const value of ["older", "other"]) {
    restored = { seq: 1, docs: [{ id: "count", version: 1, value }] };
    sockets.at(-1)?.terminate();
    await eventually(`the ${value} state`, () => count === value);
  }
});

test("a watch uses the global WebSocket, or does without", async (t) => {
  const own = globalThis.WebSocket;
  t.after(() => Object.assign(globalThis, { WebSocket: own }));
  for (const Socket of [own ?? WebSocket, undefined]) {
    Object.assign(globalThis, { WebSocket: Socket });
    const send = t.mock.fn(fetch);
    const { client } = await open({ WebSocket: undefined, fetch: send });
    t.after(() => client.close());
    await new Promise((resolve, onError) => client.watch({ ids: ["count"] }, resolve, { onError }));
    assert.equal(
      send.mock.calls.some((it) => `${it.arguments[0]}`.includes("/v1/watch")),
      !Socket,
    );
  }
});
