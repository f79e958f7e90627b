// A client's optimistic calls run in the order in which they were made, and for whom they were made.
import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type EventOptions, UnavailableError } from "tidewell";
import { Admin, signToken } from "tidewell/server";
import { Cluster, eventually, PATIENCE_MS } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());
const signingKey = await cluster.command("token", "--signing-key");
const admin = new Admin({
  url: cluster.nodes.map(({ url }) => url),
  token: cluster.token,
  timeoutMs: PATIENCE_MS,
});
const source = `export default { on: {
  note: (ctx, text) => ctx.set("notes", [...(ctx.get("notes") ?? []), text]),
  work() { let sum = 0; for (let i = 0; i < 3e5; i++) sum += i % 7; return sum; },
} };`;

/** `link.post` decides what happens to each attempt at a call, and `link.sign` to each request for a token. */
async function open(t: TestContext, expiresInSeconds = 900) {
  const space = await cluster.space();
  const deploy = () => Promise.all(["one", "two"].map((name) => admin.deploy(space, name, { source })));
  await deploy();
  const holder = { user: "ada", tenant: 0, expiresInSeconds };
  const link = {
    post: (send: () => Promise<Response>, _text: string) => send(),
    sign: (sign: () => Promise<string>) => sign(),
    other: (send: () => Promise<Response>, _url: string) => send(),
  };
  const client = cluster.client(space, {
    token: () => link.sign(() => signToken({ signingKey, space, ...holder, can: ["read", "post"] })),
    fetch: (url, init) =>
      `${url}`.includes("/streams/note")
        ? link.post(() => fetch(url, { ...init, signal: null }), JSON.parse(`${init?.body}`))
        : link.other(() => fetch(url, init), `${url}`),
  });
  t.after(() => client.close());
  const note = (text: string, options: EventOptions = {}, program = "one") =>
    client
      .program(program)
      .call("note", text, { optimistic: { documents: { last: () => text } }, ...options });
  return { space, client, holder, link, deploy, note, notes: () => cluster.client(space).get("notes") };
}

test("no call overtakes a slow one, whatever is watched, and though the client is closed", async (t) => {
  const { client, link, note, notes } = await open(t);
  link.post = (send, text) => sleep({ a: 400, b: 200 }[text] ?? 0).then(send);
  const calls = [..."abc"].map((text) => note(text));
  client.close();
  await Promise.all(calls);
  assert.deepEqual(await notes(), [..."abc"]);
});

test("a call waits until one to a busy program has run", async (t) => {
  const { client, note, notes } = await open(t);
  await Promise.all(Array.from({ length: 40 }, () => client.program("one").post("work")));
  await Promise.all([note("a"), note("b", {}, "two"), note("c")]);
  assert.deepEqual(await notes(), [..."abc"]);
});

test("a call that leaves the queue lets none behind it go early", async (t) => {
  const [{ link, note, notes }, aborter] = [await open(t), new AbortController()];
  link.post = (send, text) => sleep(text === "a" ? 400 : 0).then(send);
  const calls = [note("a"), assert.rejects(note("b", { signal: aborter.signal })), note("c")];
  aborter.abort();
  await Promise.all(calls);
  assert.deepEqual(await notes(), [..."ac"]);
});

for (const [how, expected] of [
  ["timed out", "ab"],
  ["been aborted", "b"],
] as const) {
  test(`a call that has ${how} cannot arrive after a later one`, async (t) => {
    const [{ client, link, note, notes }, aborter] = [await open(t), new AbortController()];
    await client.get("notes");
    const late: (() => Promise<Response>)[] = [];
    link.post = async (send) => {
      late.push(send);
      throw how === "timed out" ? new Error("held up") : aborter.abort();
    };
    await assert.rejects(note("a", { timeoutMs: 1000, signal: aborter.signal }), UnavailableError);
    await sleep(200);
    link.post = (send) => send();
    await note("b");
    await (late[0] ?? assert.fail())();
    await note("c");
    assert.deepEqual(await notes(), [...expected, "c"]);
  });
}

test("a full space's refusal to bar an aborted call lets no later one pass it", async (t) => {
  const [{ link, note, notes }, aborter] = [await open(t), new AbortController()];
  const full = { error: { code: "limit_exceeded", message: "the space is full", retryable: true } };
  const late: (() => Promise<Response>)[] = [];
  let refusals = 0;
  link.post = async (send) => {
    late.push(send);
    throw aborter.abort();
  };
  link.other = async (send, url) =>
    url.endsWith("/commit") && ++refusals < 3 ? Response.json(full, { status: 413 }) : send();
  await assert.rejects(note("a", { signal: aborter.signal }), UnavailableError);
  link.post = (send) => send();
  await note("b");
  await (late[0] ?? assert.fail())();
  await note("c");
  assert.deepEqual(await notes(), [..."bc"]);
});

test("a pursued call outlasts a failure of the token function", async (t) => {
  const { client, link, note, notes } = await open(t);
  let fail = (_: Error) => {};
  const hanging = new Promise<string>((_, reject) => {
    fail = reject;
  });
  link.sign = () => hanging;
  client.watch({ ids: ["last"] }, () => {});
  await assert.rejects(note("a", { timeoutMs: 100 }), UnavailableError);
  await sleep(300);
  link.sign = (sign) => sign();
  fail(new TypeError("fetch failed"));
  assert.deepEqual(await eventually("the call", notes), ["a"]);
});

test("a repeat that gets no token does not call an open call unsent", async (t) => {
  const { client, link, note, notes } = await open(t);
  const failure = new TypeError("fetch failed");
  link.sign = () => sleep(300).then(() => Promise.reject(failure));
  client.watch({ ids: ["last"] }, () => {});
  const first = await note("a", { timeoutMs: 100 }).catch((error) => error);
  assert.ok(first instanceof UnavailableError);
  const repeat = await note("a", { key: first.key }).catch((error) => error);
  link.sign = (sign) => sign();
  assert.deepEqual(await eventually("the call", notes), ["a"]);
  assert.ok(repeat instanceof UnavailableError);
  assert.deepEqual([repeat.key, repeat.cause], [first.key, failure]);
});

test("a call is not repeated for the user of a renewed token", async (t) => {
  const { holder, link, note, notes } = await open(t, 4);
  link.post = async (send) => {
    link.post = (send) => send();
    await send();
    Object.assign(holder, { user: "bob", expiresInSeconds: 900 });
    await sleep(4000);
    throw new Error("lost");
  };
  const error = await note("a", { optimistic: undefined }).catch((error) => error);
  assert.ok(error instanceof UnavailableError);
  await assert.rejects(note("a", { key: error.key }), UnavailableError);
  await note("b");
  assert.match((await notes()).join(""), /^a?b$/);
});

test("calls that are late or queued stay out of the next tenant", async (t) => {
  const { space, holder, link, deploy, note, notes } = await open(t);
  link.post = async (send) => {
    link.post = (send) => send();
    holder.tenant = await admin.deleteSpace(space);
    await deploy();
    return send();
  };
  await Promise.all([..."ab"].map((text) => assert.rejects(note(text), { name: "AuthError" })));
  await note("c");
  assert.deepEqual(await notes(), ["c"]);
});

test("a call that timed out before it was sent is not repeated for the next tenant", async (t) => {
  const { space, holder, link, deploy, note, notes } = await open(t);
  await note("first");
  link.post = () => Promise.reject(new Error("lost"));
  const [, { key }] = await Promise.all(
    [note("a", { timeoutMs: 200 }), note("b", { timeoutMs: 400 })].map((call) =>
      call.catch((error) => error),
    ),
  );
  link.post = (send) => send();
  holder.tenant = await admin.deleteSpace(space);
  await deploy();
  await assert.rejects(note("c"), { name: "AuthError" });
  await note("d");
  await assert.rejects(note("b", { key }));
  assert.deepEqual(await notes(), ["d"]);
});

test("a call that has rested is pursued again once there is a watch", async (t) => {
  const { client, link, note, notes } = await open(t);
  await client.get("notes");
  link.post = () => Promise.reject(new Error("lost"));
  await assert.rejects(note("a", { timeoutMs: 500 }), UnavailableError);
  link.post = (send) => send();
  client.watch({ ids: ["other"] }, () => {});
  assert.deepEqual(await eventually("the call", notes), ["a"]);
});

test("a call that a proxy never lets through stops no later one", async (t) => {
  const { link, note, notes } = await open(t);
  link.post = async (send, text) => (text === "<script>" ? new Response("Blocked", { status: 403 }) : send());
  await note("a");
  await assert.rejects(note("<script>", { timeoutMs: 500 }), UnavailableError);
  await note("b");
  assert.deepEqual(await notes(), [..."ab"]);
});
