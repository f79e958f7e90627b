import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { UnsecuredJWT } from "jose";
import { Admin } from "tidewell/server";
import { Cluster, scratchFolder } from "./support.js";

const CLOCK = `import { program } from "tidewell";
export default program({ on: { set(ctx) { ctx.send("clock/set", 7, { delayMs: 3600000 }); } } });`;

async function all<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}

test("an admin lists spaces, cancels a timer and deletes a space", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const access = { url: cluster.nodes.map((node) => node.url), token: cluster.token };
  const admin = new Admin(access);
  const source = join(scratchFolder(), "clock.ts");
  writeFileSync(source, CLOCK);
  await cluster.command("deploy", "--space", "a", source);
  await cluster.client("a").program("clock").call("set", null);
  await cluster.client("b").put("doc", 1);
  const names = async () => (await all(admin.spaces())).map((space) => space.name);
  assert.deepEqual(await names(), ["a", "b"]);

  const [timer] = await all(admin.timers("a"));
  assert.deepEqual([timer?.to, timer?.payload], ["a/clock/set", 7]);
  await assert.rejects(admin.cancelTimer("a", ".."), TypeError);
  await admin.cancelTimer("a", timer?.id ?? "");
  assert.deepEqual([await all(admin.timers("a")), await all(admin.requests("a"))], [[], []]);

  await admin.deleteSpace("b");
  assert.deepEqual([await names(), await cluster.client("b").get("doc")], [["a"], undefined]);

  // A deletion is held up on its way, and given up. Another succeeds, and the name is used again.
  await cluster.client("b").put("doc", 2);
  const controller = new AbortController();
  let arrive: (() => Promise<Response>) | undefined;
  const holding: typeof fetch = (url, init) => {
    if (init?.method !== "DELETE") return fetch(url, init);
    arrive = () => fetch(url, { ...init, signal: null });
    controller.abort();
    return new Promise(() => {});
  };
  const unlucky = new Admin({ ...access, fetch: holding });
  await assert.rejects(unlucky.deleteSpace("b", { signal: controller.signal }));
  await admin.deleteSpace("b");
  await cluster.client("b").put("doc", 3);
  assert.deepEqual([(await arrive?.())?.status, await cluster.client("b").get("doc")], [200, 3]);
});

test("a deletion that has begun is not said to have changed nothing when its token runs out", async () => {
  const signed = new UnsecuredJWT({}).encode();
  for (const canRenew of [true, false]) {
    const answers = [
      Response.json({ seq: 5 }),
      Response.json({ status: "deleting", tenant: 6 }, { status: 202 }),
    ];
    const expired = { error: { code: "unauthorized", message: "the token has expired", retryable: false } };
    const fetch = async () => answers.shift() ?? Response.json(expired, { status: 401 });
    const token = () => (canRenew || answers.length > 0 ? signed : Promise.reject(new Error("no token")));
    const admin = new Admin({ url: "http://127.0.0.1:1", token, fetch });
    for (const _ of ["the first call", "its repeat"]) {
      const open = { name: "UnavailableError", key: "k~a~seen~5" };
      await assert.rejects(admin.deleteSpace("a", { key: "k" }), open);
    }
  }
});

test("every repeat of a deletion has the first call's key and tenant", async () => {
  for (const own of [undefined, "mine"]) {
    const deletions = new Set<string>();
    let [seq, isDown, controller] = [5, true, new AbortController()];
    const fetch: typeof globalThis.fetch = async (url, init) => {
      if (init?.method !== "DELETE") return Response.json({ seq: seq++ });
      deletions.add(`${url} ${new Headers(init.headers).get("idempotency-key")}`);
      if (isDown) throw controller.abort();
      return Response.json({ status: "deleted", tenant: 6 });
    };
    const fresh = () => new Admin({ url: "http://127.0.0.1:1", token: "t", fetch });
    const fail = (admin: Admin, key: string | undefined) => {
      controller = new AbortController();
      return admin.deleteSpace("a", { key, signal: controller.signal }).catch((error) => error.key);
    };
    const first = fresh();
    const key = await fail(first, own);
    assert.deepEqual([await fail(first, own ?? key), await fail(fresh(), key)], [key, key]);
    isDown = false;
    await fresh().deleteSpace("a", { key });
    assert.equal(deletions.size, 1);
    assert.match([...deletions].join(), own ? /seen=5 mine$/ : /seen=5 [-0-9a-f]{36}$/);
  }
});

test("a deletion that cannot read its space gives the caller's key back", async () => {
  const admin = new Admin({
    url: "http://127.0.0.1:1",
    token: "t",
    fetch: () => Promise.reject(),
    timeoutMs: 50,
  });
  await assert.rejects(admin.deleteSpace("a", { key: "k" }), { name: "UnavailableError", key: "k" });
});

test("a deletion that has spared the next tenant spares it again under the same key", async () => {
  const asked: string[] = [];
  let seq = 0;
  const fetch: typeof globalThis.fetch = async (url, init) => {
    if (init?.method !== "DELETE") return Response.json({ seq: seq++ });
    asked.push(new URL(`${url}`).search);
    const error = { code: "version_mismatch", message: "the name has a new tenant", retryable: false };
    return Response.json({ error }, { status: 412 });
  };
  const admin = new Admin({ url: "http://127.0.0.1:1", token: "t", fetch });
  for (const _ of ["the call", "its repeat"]) {
    await assert.rejects(admin.deleteSpace("a", { key: "k" }), { name: "ConflictError" });
  }
  assert.deepEqual(asked, ["?seen=0", "?seen=0"]);
});
