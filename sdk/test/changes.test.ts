import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin, type ChangesOptions, signToken } from "tidewell/server";
import { Cluster, PATIENCE_MS } from "./support.js";

test("a server adds a feed, reads its state, follows it from a cursor, and removes it", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const access = { url: cluster.nodes.map((it) => it.url), timeoutMs: PATIENCE_MS };
  const [admin, acme] = [new Admin({ ...access, token: cluster.token }), cluster.client("t-acme")];
  await acme.put("a", 2n ** 64n + 1n);
  const feed = await admin.addFeed("search", { prefix: "t-" });
  assert.deepEqual(await admin.feeds(), [{ name: "search", prefix: "t-", keepMs: 86_400_000 }]);
  assert.deepEqual(await admin.addFeed("search", { prefix: "t-", keepMs: 9000 }), { ...feed, keepMs: 9000 });

  const signingKey = await cluster.command("token", "--signing-key");
  const consumer = new Admin({
    ...access,
    token: () => signToken({ signingKey, user: "indexer", can: ["feed:search"] }),
  });
  await assert.rejects(consumer.feeds(), { status: 403 });
  async function read(options: ChangesOptions) {
    const found = { values: [] as unknown[], after: "" };
    for await (const { changes, next } of consumer.changes("search", options)) {
      found.values.push(...changes.map((it) => !it.reset && it.value));
      found.after = next;
    }
    return found;
  }
  await assert.rejects(read({ after: "" }), TypeError);
  const [state, now] = [await read({}), await read({ after: "now" })];
  assert.deepEqual([state.values, now.values], [[2n ** 64n + 1n], []]);

  const [leaving, seen] = [new AbortController(), [] as unknown[]];
  await acme.put("a", 1);
  for await (const page of consumer.changes<number>("search", {
    ...state,
    follow: true,
    signal: leaving.signal,
  })) {
    for (const change of page.changes) {
      seen.push(!change.reset && change.value);
      if (seen.length < 3) await acme.put("a", seen.length + 1);
      else setTimeout(() => leaving.abort(), 200);
    }
  }
  assert.deepEqual(
    [seen, (await read(now)).values],
    [
      [1, 2, 3],
      [1, 2, 3],
    ],
  );

  const tooLongForAUrl = now.after + " ".repeat(70_000);
  assert.deepEqual((await read({ after: tooLongForAUrl })).values, [1, 2, 3]);

  await admin.removeFeed("search");
  await assert.rejects(read({ follow: true }), { status: 404 });
});

test("the next page is asked for while one is on its way, and is dropped if that one breaks off", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const [url, acme] = [cluster.nodes.map((it) => it.url), cluster.client("t-acme")];
  const admin = new Admin({ url, token: cluster.token, timeoutMs: PATIENCE_MS });
  await admin.addFeed("all");
  let after = "now";
  for await (const { next } of admin.changes("all", { after })) after = next;
  const values = Array.from({ length: 30 }, (_, at) => at);
  for (const value of values) await acme.put("a", value);

  let [requests, asked, wasCut, onRequest] = [0, "", false, () => {}];
  const breakingOnce: typeof fetch = async (target, init) => {
    if (!`${target}`.includes("/changes?")) return fetch(target, init);
    asked = `${target}`;
    onRequest();
    if (++requests > 1) return fetch(target, init);
    // Its second attempt gives a shorter page.
    const response = await fetch(`${target}`.replace("bytes=1", "bytes=2000"), init);
    const start = new TextEncoder().encode((await response.text()).replace(/"changes".*/, ""));
    const body = new ReadableStream({
      start(stream) {
        stream.enqueue(start);
        onRequest = () => {
          wasCut ||= requests === 1 && asked !== target;
          stream.error(new Error("cut off"));
        };
      },
    });
    return new Response(body, response);
  };
  const consumer = new Admin({ url, token: cluster.token, timeoutMs: PATIENCE_MS, fetch: breakingOnce });
  const seen: unknown[] = [];
  for await (const { changes } of consumer.changes("all", { after, bytes: 1 }))
    seen.push(...changes.map((it) => !it.reset && it.value));
  assert.deepEqual(seen, values);
  assert.ok(wasCut, "the second request was for a later page, while the first was open");

  const leaving = new AbortController();
  const pages = admin.changes("all", { after, bytes: 1, signal: leaving.signal });
  await pages.next();
  leaving.abort();
  await assert.rejects(pages.next(), { name: "AbortError" });
});

test("a follower from now does not sit out an outage, whose commits it would skip", async () => {
  const error = { code: "unavailable", message: "a shard has no leader", retryable: true };
  const away: typeof fetch = async () => Response.json({ error }, { status: 503 });
  const admin = new Admin({ url: "http://127.0.0.1:7400", token: "t", timeoutMs: 200, fetch: away });
  const pages = admin.changes("all", {
    after: "now",
    follow: true,
    onOutage: () => assert.fail("it went on"),
  });
  await assert.rejects(pages.next(), { name: "UnavailableError" });
});
