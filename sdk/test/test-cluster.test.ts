// What `tidewell/test` does with time and requests. The manual's page on it runs under vitest too.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Admin } from "tidewell/server";
import { type TestClusterOptions, testCluster } from "tidewell/test";
import type { Step } from "./relay.js";
import { BINARY, PATIENCE_MS } from "./support.js";

const [HOUR, DAY] = [3_600_000, 86_400_000];
const RELAY = { source: new URL("relay.ts", import.meta.url), acceptFrom: ["*"] };

async function start(t: TestContext, options: TestClusterOptions = {}) {
  const cluster = await testCluster({ binary: BINARY, programs: { relay: RELAY }, now: 0, ...options });
  t.after(() => cluster.close());
  const client = cluster.client("a", "ada");
  const notes = async (space = "a") => (await cluster.client(space).get("notes")) ?? [];
  return { cluster, client, relay: client.program("relay"), notes };
}

test("timers fire in order at their own times, also those that timers set in other spaces", async (t) => {
  const { cluster, relay, notes } = await start(t, { programs: { relay: RELAY, "b/relay": RELAY } });
  const back: Step = { note: "back", space: "a", delayMs: 5, next: [{ note: "at once" }] };
  await relay.call("pass", [
    { note: "last", delayMs: DAY },
    { note: "between", delayMs: 12 },
    { note: "after", delayMs: 16 },
    { note: "cancelled", delayMs: DAY, key: "k" },
    { note: "there", space: "b", delayMs: 10, next: [back] },
  ]);
  await cluster.advance(9);
  assert.deepEqual([await notes(), await notes("b")], [[], []]);
  await cluster.advance(DAY - 10);
  assert.deepEqual(await notes("b"), [["there", 10]]);
  assert.equal((await notes()).join(" "), "between,12 back,15 at once,15 after,16");
  await relay.call("cancel", "k");
  await cluster.advance(1);
  assert.deepEqual([(await notes()).slice(4), cluster.now], [[["last", DAY]], DAY]);
});

test("schedules tick in order among timers, through a change of the clocks and failed runs", async (t) => {
  const programs = { office: new URL("office.ts", import.meta.url) };
  const { cluster, notes } = await start(t, { programs, now: "2027-03-27T00:00Z" });
  await cluster.advance(3 * DAY);
  assert.deepEqual(await notes(), [
    "27T01:30 _night schedule",
    "28T00:00 _sunday schedule",
    "28T01:00 _night schedule",
    "28T12:00 _noon effect",
    "29T00:30 _night schedule",
  ]);
  assert.equal((await cluster.failures("a")).length, 3);
  const { value } = await new Admin({ url: cluster.url, token: cluster.token }).schedules("a").next();
  assert.deepEqual([value.stream, value.dueAt], ["_night", cluster.now + HOUR / 2]);
});

test("a tree of random sends over five spaces runs as its delays add up", async (t) => {
  const { cluster, relay, notes } = await start(t);
  const spaces = ["a", "b", "c", "d", "e"];
  for (const space of spaces) cluster.client(space);
  const below = (bound: number) => Math.floor(Math.random() * bound);
  const planned: { space: string; note: string; at: number }[] = [];
  const plan = (from: number, depth: number): Step[] =>
    Array.from({ length: depth && 3 }, () => {
      const step = {
        note: `${planned.length}`,
        space: `${spaces[below(5)]}`,
        delayMs: below(2) * below(1000),
      };
      planned.push({ ...step, at: from + step.delayMs });
      return { ...step, next: plan(from + step.delayMs, depth - 1) };
    });
  await relay.call("pass", plan(0, 4));
  while (cluster.now < 4000) {
    await Promise.all([cluster.advance(below(300)), cluster.advance(below(300))]);
    for (const space of spaces) {
      const due = planned
        .filter((it) => it.space === space && it.at <= cluster.now)
        .sort((a, b) => a.at - b.at);
      const seen: [string, number][] = await notes(space);
      assert.deepEqual(new Map(seen), new Map(due.map(({ note, at }) => [note, at])));
      assert.deepEqual(
        seen.map(([, at]) => at),
        due.map(({ at }) => at),
      );
    }
  }
});

test("a timer's derived value, trigger, request and reply all come before the next timer", async (t) => {
  const { cluster, relay, notes } = await start(t, {
    async onRequest(_, { space, now }) {
      // The test may use the cluster meanwhile, even a new space.
      const about = await cluster.client("new").program("relay").call("about");
      return new Response(`${space} ${now} ${about.now}`);
    },
  });
  await relay.call("pass", [
    { note: "alarm", delayMs: 7 },
    { note: "next", delayMs: 8 },
  ]);
  await cluster.advance(8);
  assert.equal((await notes()).join("; "), "alarm,7; 200,a 7 7,7; next,8");
});

test("onRequest gets the body of a GET", async (t) => {
  const onRequest = async (request: Request) => new Response(`${request.method} ${await request.text()}`);
  const { cluster, relay, notes } = await start(t, { onRequest });
  await relay.call("ask", { url: "https://search.test/", method: "GET", body: "words" });
  await cluster.advance(0);
  assert.deepEqual(await notes(), [[[200, "GET words"], 0]]);
});

test("tokens and keys outlast a month and a century", async (t) => {
  const { cluster, client, relay } = await start(t, { now: undefined });
  const began = cluster.now;
  assert.ok(Math.abs(began - Date.now()) < PATIENCE_MS);
  const first = await relay.call("about", null, { key: "once" });
  for (const span of [31 * DAY, 36_500 * DAY]) {
    await cluster.advance(span);
    await client.put("doc", span);
    assert.deepEqual(await relay.call("about"), { ...first, now: cluster.now });
    assert.equal((await relay.call("about", null, { key: "once" })).now, began);
  }
  assert.deepEqual([first.source.user, cluster.now], ["ada", began + 36_531 * DAY]);
  // The key of a runner that has set its own `Date` to 0.
  await client.put("doc", 0, { key: "00000000-0000-7000-8000-000000000000" });
  await assert.rejects(cluster.client("a", "bo", { can: ["read"] }).put("doc", 1), { status: 403 });
});

test("a space's own program comes before the common one of its name", async (t) => {
  const { cluster } = await start(t, {
    programs: { relay: RELAY, "b/relay": { ...RELAY, config: { own: 1 } } },
  });
  const config = async (space: string) => (await cluster.client(space).program("relay").call("about")).config;
  assert.deepEqual([await config("a"), await config("b"), await config("test")], [{}, { own: 1 }, {}]);
});

test("onRequest gets a request as its host would, whatever the host, and its bytes come back", async (t) => {
  const seen: Request[] = [];
  const { cluster, relay, notes } = await start(t, {
    secrets: { key: "Bearer s3cr3t-value" },
    async onRequest(request) {
      seen.push(request);
      const body = request.headers.get("authorization") ?? (await request.arrayBuffer());
      return new Response(body, { status: 201, headers: { "content-type": "image/png" } });
    },
  });
  const asks = [
    { url: "https://shop.test:8443/a?b=%C3%A9", method: "PURGE", bodyBase64: "/wD+" },
    { url: `${cluster.url}/readyz`, method: "GET", secret: "key" },
    { url: "http://shop.test/", method: "HEAD", secret: "key" },
  ];
  for (const ask of asks) await relay.call("ask", ask).then(() => cluster.advance(0));
  const lineOf = ({ method, url }: { method: string; url: string }) => `${method} ${url}`;
  assert.deepEqual(seen.map(lineOf), asks.map(lineOf));
  assert.equal(seen[1]?.headers.get("authorization"), "Bearer s3cr3t-value");
  assert.ok(seen.every(({ headers }) => headers.has("idempotency-key") && !headers.has("tidewell-envelope")));
  assert.equal((await notes()).join(" "), "201,/wD+,0 201,[secret],0 201,,0");
});

test("requests are tried again, and given up, by the fake time", async (t) => {
  const answers = [
    Response.error(),
    new Response("", { status: 429, headers: { "retry-after": "600" } }),
    new Response("ok"),
  ];
  const times: number[] = [];
  const { cluster, relay, notes } = await start(t, {
    onRequest(_, { now }) {
      times.push(now);
      return answers.shift() ?? new Response("", { status: 503 });
    },
  });
  await relay.call("ask", { url: "https://shop.test/" });
  await cluster.advance(HOUR);
  assert.deepEqual([times, await notes()], [[0, 250, 600_250], [[[200, "ok"], 600_250]]]);
  await relay.call("ask", { url: "https://shop.test/" });
  await cluster.advance(HOUR / 2);
  assert.equal((await notes()).length, 1);
  await cluster.advance(HOUR / 2);
  assert.match((await notes())[1][0], /no attempt succeeded within an hour/);
});

test("a confined program reaches only the hosts that it is granted", async (t) => {
  const programs = {
    relay: { ...RELAY, can: ["read:notes", "write:notes", "read:spin", "request:shop.test"] },
  };
  const { cluster, relay, notes } = await start(t, { programs, onRequest: ({ url }) => new Response(url) });
  await assert.rejects(relay.call("ask", { url: "https://other.test/" }), { code: "forbidden" });
  await relay.call("ask", { url: "https://shop.test/" });
  await cluster.advance(0);
  assert.deepEqual(await notes(), [[[200, "https://shop.test/"], 0]]);
});

test("a mistake in onRequest, or its absence, fails the advance", async (t) => {
  for (const [onRequest, message] of [
    [undefined, /GET https:\/\/shop.test\/, so testCluster needs an `onRequest`/],
    [() => assert.fail("the wrong body"), /the wrong body/],
    [() => ({ status: 200 }) as Response, /must return a Response/],
  ] as const) {
    const { cluster, relay } = await start(t, { onRequest });
    await relay.call("ask", { url: "https://shop.test/" });
    await assert.rejects(cluster.advance(0), message);
    await cluster.advance(DAY);
  }
});

test("a timer's failure and logs can be read", async (t) => {
  const { cluster, relay } = await start(t);
  await relay.call("pass", [
    { note: "throw", delayMs: 5 },
    { note: "fine", delayMs: 6 },
  ]);
  await cluster.advance(6);
  const [[failure], [line]] = [await cluster.failures("a"), await cluster.logs("a")];
  assert.deepEqual(
    [failure?.failedAt, failure?.error.code, line?.at, line?.text],
    [5, "handler_threw", 6, "fine"],
  );
});

test("a chain that the engine cuts off is reported once", async (t) => {
  const { cluster, client } = await start(t);
  await client.put("spin", 0);
  await assert.rejects(cluster.advance(0), { code: "not_settled", message: /cut off at a\/relay\/spin/ });
  await cluster.advance(0);
});

test("timers without end are named, and the time stays where it got to", async (t) => {
  const { cluster, client, relay } = await start(t);
  await relay.call("repeat", { delayMs: 1 });
  await assert.rejects(cluster.advance(DAY, { timeoutMs: 2000 }), {
    code: "not_settled",
    message: /stops[\s\S]*"a"/,
  });
  await cluster.advance(0);
  assert.equal(await client.get("repeats"), cluster.now + 1);
});

test("closing during an advance says what it waited for", async (t) => {
  let onRequest: TestClusterOptions["onRequest"];
  const asked = new Promise((resolve) => {
    onRequest = () => new Promise(resolve);
  });
  const { cluster, relay } = await start(t, { onRequest });
  await relay.call("ask", { url: "https://shop.test/" });
  const advance = assert.rejects(cluster.advance(1), { code: "not_settled" });
  await asked;
  await assert.rejects(cluster.close(), /`onRequest` has not answered GET https:\/\/shop.test/);
  await advance;
  await assert.rejects(cluster.advance(1), { code: "closed" });
});

test("bad arguments are named", async (t) => {
  for (const [options, message] of [
    [{ now: "soon" }, /`now` must be a date/],
    [{ program: {} }, /no option `program`/],
    [{ programs: ["a.ts"] }, /must be an object/],
    [{ programs: { a: { on: {} } } }, /"a" needs the path of its file/],
    [{ programs: { a: "missing.ts" } }, /cannot read missing.ts/],
    [{ programs: { "a b": RELAY } }, /the option `programs`: the program "a b"/],
    [{ programs: { a: { ...RELAY, confg: 1 } } }, /unknown field `confg`/],
    [{ programs: undefined }, /no tidewell.json/],
  ] as const) {
    await assert.rejects(start(t, options as TestClusterOptions), message);
  }
  const { cluster } = await start(t);
  for (const ms of [-1, 0.5, NaN, Infinity, "1"])
    await assert.rejects(cluster.advance(ms as number), TypeError);
});

test("after a deletion, a new client is for the next tenant, which gets the programs once", async (t) => {
  const { cluster, client, relay, notes } = await start(t);
  const admin = new Admin({ url: cluster.url, token: cluster.token });
  await relay.call("pass", [{ note: "former" }]);
  const tenant = await admin.deleteSpace("a", { tenant: 0 });
  const next = cluster.client("a").program("relay");
  await next.call("pass", [{ note: "next" }]);
  await admin.deploy("a", "relay", { config: 7 }, { tenant });
  await cluster.advance(0);
  assert.deepEqual([await notes(), (await next.call("about")).config], [[["next", 0]], 7]);
  await assert.rejects(client.get("notes"), /tenant/);
});

test("a send reaches a name's next tenant only if its address names that", async (t) => {
  const { cluster, relay, notes } = await start(t, { programs: { relay: RELAY, "b/relay": RELAY } });
  const tenant = await new Admin({ url: cluster.url, token: cluster.token }).deleteSpace("b");
  await notes("b");
  await relay.call("pass", [
    { note: "plain", space: "b" },
    { note: "named", space: `b@${tenant}` },
  ]);
  await cluster.advance(0);
  assert.match((await cluster.failures("a"))[0]?.error.message ?? "", new RegExp(`b@${tenant}/relay/_step`));
  assert.deepEqual(await notes("b"), [["named", 0]]);
});

test("only a space that has a client runs the programs, whatever its name", async (t) => {
  const { cluster, notes } = await start(t, { programs: { office: new URL("office.ts", import.meta.url) } });
  await cluster.advance(3 * DAY);
  assert.notDeepEqual(await notes(), []);
  assert.deepEqual(await notes("test"), []);
  await cluster.advance(3 * DAY);
  assert.notDeepEqual(await notes("test"), []);
});

test("a send reaches a space whose first client has just been made", async (t) => {
  const secrets = Object.fromEntries(
    Array.from({ length: 20 }, (_, at) => [`s${at}`, "a long enough value"]),
  );
  const { cluster, relay, notes } = await start(t, { secrets });
  for (const space of ["b", "c", "d", "e"]) {
    cluster.client(space);
    await relay.call("pass", [{ note: "there", space }]);
    await cluster.advance(0);
    assert.deepEqual(await notes(space), [["there", 0]]);
  }
});

test("a trace goes by the test's time alone, and names why a request was given up", async (t) => {
  const { cluster, relay } = await start(t, { onRequest: () => new Response("busy", { status: 503 }) });
  const admin = new Admin({ url: cluster.url, token: cluster.token });
  await cluster.advance(HOUR);
  const later = await relay.post("pass", [{ note: "later", delayMs: DAY }]);
  const ask = await relay.post("ask", { url: "https://busy.test/", retry: { attempts: 2 } });
  await cluster.advance(2 * DAY);

  const { hops } = await admin.trace(later.id);
  assert.deepEqual(
    hops.map((it) => [it.startedAt, it.finishedAt, it.waits?.commitMs]),
    [HOUR, HOUR + DAY].map((at) => [at, at, 0]),
  );
  const request = (await admin.trace(ask.id)).hops.find((it) => it.kind === "request") ?? assert.fail();
  const [first, second] = request.attempts;
  assert.deepEqual([request.status, request.error], ["failed", "undeliverable"]);
  assert.deepEqual(first, { startedAt: HOUR, finishedAt: HOUR, status: 503 });
  assert.ok(second && second.startedAt > HOUR && second.startedAt === request.finishedAt);
});

test("an advance waits for a rollout, but not for a space that refuses it", async (t) => {
  const { cluster } = await start(t);
  const admin = new Admin({ url: cluster.url, token: cluster.token });
  const programs = (more: string) => ({
    p: {
      source: `import { program } from "tidewell"; export default program({ on: { go() {} }, ${more} });`,
    },
  });
  await admin.release("t-", programs(""));
  for (const space of ["t-a", "t-b"]) await cluster.client(space).program("p").call("go", null);
  await admin.deploy("t-b", "p", { can: [] });
  await admin.release("t-", programs('onChange: { "x/": () => {} }'));
  await cluster.advance(0);
  const { releases, moving, refused } = await admin.releases("t-");
  assert.deepEqual([releases.map((it) => it.spaces), moving, refused], [[1, 1], 0, 1]);
});
