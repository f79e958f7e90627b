// Webhooks in and out, on a real cluster and against the providers' own libraries.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { sign } from "@octokit/webhooks-methods";
import { Webhook } from "standardwebhooks";
import Stripe from "stripe";
import type { Untyped } from "tidewell";
import { testCluster } from "tidewell/test";
import { BINARY, Cluster, eventually, scratchFolder } from "./support.js";

type Signed = Record<string, string>;
const SECRET = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
const OTHER = "whsec_b3RoZXJvdGhlcm90aGVyb3RoZXJvdGhl";
const SOURCE = `const schemes = ["standard", "github", "stripe", "slack"];
  function keep(ctx, { body, ...rest }) {
    const run = { body: body.length > 999 ? body.length : body, ...rest, key: ctx.event.key, ...ctx.event.source };
    ctx.set("got", [...(ctx.get("got") ?? []), run]);
  }
  const each = (make) => Object.fromEntries(schemes.map((scheme) => ["_" + scheme, make(scheme)]));
  export default {
    hooks: each((scheme) => ({ scheme, secret: "key" })),
    on: {
      ...each(() => keep),
      got: (ctx) => ctx.get("got") ?? [],
      out: (ctx, { url, secret = "key", ...more }) => ctx.request(url, { sign: ctx.secret(secret), ...more }),
    },
  };`;

const seconds = () => Math.floor(Date.now() / 1000);
const hmac = (secret: string, bytes: string | Uint8Array) =>
  createHmac("sha256", secret).update(bytes).digest("hex");
const SIGNERS = {
  standard: async (body, secret = SECRET, at = seconds()) => ({
    "webhook-id": `msg_${body.length}`,
    "webhook-timestamp": `${at}`,
    "webhook-signature": new Webhook(secret).sign(`msg_${body.length}`, new Date(at * 1000), body),
  }),
  github: async (body, secret = SECRET) => ({ "x-hub-signature-256": await sign(secret, body) }),
  stripe: async (payload, secret = SECRET, timestamp = seconds()) => ({
    "stripe-signature": Stripe.webhooks.generateTestHeaderString({ payload, secret, timestamp }),
  }),
  slack: async (body, secret = SECRET, at = seconds()) => ({
    "x-slack-request-timestamp": `${at}`,
    "x-slack-signature": `v0=${hmac(secret, `v0:${at}:${body}`)}`,
  }),
} as Record<
  "standard" | "github" | "stripe" | "slack",
  (body: string, secret?: string, at?: number) => Promise<Signed>
>;

const cluster = await Cluster.start(3, 1, "--allow-host", "127.0.0.1");
after(() => cluster.stop());
let turn = 0;

async function call(method: string, path: string, headers: Signed, body?: Untyped) {
  const url = `${cluster.nodes[turn++ % cluster.nodes.length]?.url}/v1/spaces/${path}`;
  const response = await fetch(url, { method, headers, body });
  return {
    status: response.status,
    event: response.headers.get("tidewell-event"),
    text: await response.text(),
  };
}

async function install(space: string, tenant = 0) {
  const headers = { authorization: `Bearer ${cluster.token}`, "tidewell-tenant": `${tenant}` };
  const admin = async (method: string, path: string, body?: unknown): Promise<Untyped> => {
    const key = { "idempotency-key": `${turn}` };
    return JSON.parse((await call(method, space + path, { ...headers, ...key }, JSON.stringify(body))).text);
  };
  await admin("PUT", "/secrets/key", SECRET);
  assert.equal((await admin("PUT", "/programs/p", { source: SOURCE })).error, undefined);
  return {
    admin,
    deliver: (scheme: string, body: Untyped, signed: Signed) =>
      call("POST", `${space}/hooks/p/_${scheme}`, signed, body),
    got: (): Promise<Untyped[]> => admin("POST", "/programs/p/streams/got?wait=100").then((it) => it.result),
    failures: (count: number): Promise<Untyped[]> =>
      eventually("failures", () =>
        admin("GET", "/failures").then((it) => it.failures.length >= count && it.failures),
      ),
  };
}

function file(name: string, content: string): string {
  const path = join(scratchFolder(), name);
  writeFileSync(path, content);
  return path;
}

for (const [scheme, signer] of Object.entries(SIGNERS)) {
  test(`${scheme}: a delivery runs once, and only with the right signature and time`, async () => {
    const { admin, deliver, got } = await install(scheme);
    const body =
      '{\r\n  "data": { "id": "inner" }, "id": "evt_1", "big": 12345678901234567890, "é": "😀"\n}\n';
    const { seq } = await admin("GET", "");
    const refusals = [
      await deliver(scheme, body, {}),
      await deliver(scheme, body, await signer(body, OTHER)),
      await deliver(scheme, body, await signer(body, OTHER, 1)),
      await deliver(scheme, body.trim(), await signer(body)),
      await deliver(scheme === "slack" ? "github" : "slack", body, await signer(body)),
      await deliver("none", body, await signer(body)),
      await call("POST", `${scheme}/hooks/p/got`, await signer(body), body),
      await call("POST", `nobody/hooks/p/_${scheme}`, await signer(body), body),
    ];
    for (const refusal of refusals) assert.deepEqual(refusal, { ...refusals[0], status: 401 });
    for (const offset of scheme === "github" ? [] : [-310, 400]) {
      assert.match(
        (await deliver(scheme, body, await signer(body, SECRET, seconds() + offset))).text,
        /its time/,
      );
    }
    assert.equal((await admin("GET", "")).seq, seq);

    const credentials = {
      authorization: "Basic eDp5",
      cookie: "a=b",
      "x-api-key": "k",
      "x-hub-signature": "sha1=0",
    };
    const first = await deliver(scheme, body, { ...(await signer(body)), ...credentials, "X-Kind": "push" });
    assert.equal(first.status, scheme === "slack" ? 200 : 202);
    const unsigned = { "x-github-delivery": "new", "idempotency-key": "new" };
    const resigned = await signer(body, SECRET, seconds() - 200);
    assert.deepEqual(await deliver(`${scheme}?again`, body, { ...resigned, ...unsigned }), first);
    await deliver(scheme, "a=b+c&d=%C3%A9", await signer("a=b+c&d=%C3%A9"));
    const runs = await got();
    assert.deepEqual(
      runs.map((run) => [run.kind, run.body]),
      [
        ["hook", body],
        ["hook", "a=b+c&d=%C3%A9"],
      ],
    );
    assert.equal(runs[0].headers["x-kind"], "push");
    assert.doesNotMatch(Object.keys(runs[0].headers).join(), /signature|authorization|cookie|api-key/);
  });
}

test("one of several signatures will do, and an id tells a repeat whose body has changed", async () => {
  const { admin, deliver, got } = await install("rotation");
  for (const [body, stored] of [
    ['{"id":"evt_1","pending":2}', SECRET],
    ['{"id":"evt_1","pending":1}', OTHER],
  ] as const) {
    await admin("PUT", "/secrets/key", stored);
    const at = seconds();
    const [old, next] = [await SIGNERS.standard(body, SECRET, at), await SIGNERS.standard(body, OTHER, at)];
    const signature = `v1a,AAAA ${old["webhook-signature"]} ${next["webhook-signature"]}`;
    const svix = {
      "svix-id": `${old["webhook-id"]}`,
      "svix-timestamp": `${at}`,
      "svix-signature": signature,
    };
    assert.equal((await deliver("standard", body, svix)).status, 202);
    const both = `t=${at},v1=${hmac(SECRET, `${at}.${body}`)},v1=${hmac(OTHER, `${at}.${body}`)},v0=00`;
    Stripe.webhooks.constructEvent(body, both, stored);
    assert.equal((await deliver("stripe", body, { "stripe-signature": both })).status, 202);
  }
  assert.deepEqual(
    (await got()).map((run) => run.key),
    ["msg_26", "evt_1"],
  );
});

test("a body keeps all its bytes, up to the limit", async () => {
  const { deliver, got } = await install("bytes");
  const send = (body: Uint8Array) =>
    deliver("github", body, { "x-hub-signature-256": `sha256=${hmac(SECRET, body)}` });
  const bodies = [[0xff, 0xfe, 0xe9], [0xef, 0xbb, 0xbf, 0x31], []].map((bytes) => new Uint8Array(bytes));
  for (const body of [...bodies, new Uint8Array(256 << 10)]) assert.equal((await send(body)).status, 202);
  assert.deepEqual(
    (await got()).map((run) => [run.body, run.bodyBase64]),
    [
      ["\ufffd".repeat(3), "//7p"],
      ["\ufeff1", undefined],
      ["", undefined],
      [256 << 10, undefined],
    ],
  );
});

test("Slack gets its challenge back only if it has signed it, and otherwise an empty answer", async () => {
  const { deliver, got } = await install("challenge");
  const send = async (body: string, secret?: string) =>
    deliver("slack", body, await SIGNERS.slack(body, secret));
  const check = '{"token":"x","challenge":"3eZbrw1aBm2r","type":"url_verification"}';
  assert.equal((await send(check, OTHER)).status, 401);
  assert.deepEqual(await send(check), { status: 200, event: null, text: '{"challenge":"3eZbrw1aBm2r"}' });
  assert.equal((await send("command=%2Fdeploy")).text, "");
  assert.equal((await got()).length, 1);
});

test("a paused program's delivery waits as one failure, and the next tenant starts afresh", async () => {
  const { admin, deliver, got, failures } = await install("paused");
  const send = async () => (await deliver("github", "1", await SIGNERS.github("1"))).status;
  await admin("PUT", "/programs/p", { paused: true });
  assert.deepEqual([await send(), await send()], [202, 202]);
  const [{ id, error }] = await failures(1);
  assert.equal(error.code, "paused");
  await admin("PUT", "/programs/p", { paused: false });
  await admin("POST", `/failures/${id}/retry`);
  assert.deepEqual([await send(), (await got()).map((run) => run.kind)], [202, ["hook"]]);

  const deletion = () => admin("DELETE", "").then((it) => it.status === "deleted" && it);
  const { tenant } = await eventually("the deletion", deletion);
  assert.equal(await send(), 401);
  const next = await install("paused", tenant);
  assert.deepEqual([await send(), (await next.got()).length], [202, 1]);
  await next.admin("PUT", "/secrets/key", "");
  assert.equal(
    (await deliver("github", "2", { "x-hub-signature-256": `sha256=${hmac("", "2")}` })).status,
    401,
  );
});

test("a deploy refuses a bad declaration, and one that its rights do not cover", async () => {
  const { admin } = await install("declared");
  for (const [hooks, expected] of [
    ["[]", /"hooks" must be an object/],
    ['{ _a: "github" }', /the hook "_a" must be an object of strings/],
    ['{ _a: { scheme: "github" } }', /the hook "_a" must be an object of strings/],
    ['{ _a: { scheme: "github", secret: "s", url: "" } }', /no option "url"/],
    ['{ _a: { scheme: "GitHub", secret: "s" } }', /there are standard, github, stripe, slack/],
    ['{ _a: { scheme: "stripe", secret: "whsec_abc" } }', /must be a name/],
    ['{ _b: { scheme: "github", secret: "s" } }', /no handler of that name/],
    ['{ a: { scheme: "github", secret: "s" } }', /must start with '_'/],
  ] as const) {
    const source = `export default { hooks: ${hooks}, on: { _a() {}, a() {} } }`;
    assert.match((await admin("PUT", "/programs/q", { source })).error.message, expected);
  }
  const confine = async (...can: string[]) => (await admin("PUT", "/programs/p", { can })).error?.message;
  assert.match(await confine("secret:key"), /lacks the right `hooks`/);
  assert.match(await confine("hooks"), /lacks the right `secret:key`/);
  assert.equal(await confine("hooks", "secret:key", "request:127.0.0.1:1"), undefined);
  const sent = await admin("POST", "/programs/p/streams/out?wait=100", {
    url: "http://127.0.0.1:1",
    secret: "other",
  });
  assert.match(sent.error.message, /lacks the right `secret:other`/);
});

test("each attempt is signed under one id, with its own time and the secret's present value", async (t) => {
  const { admin, failures } = await install("out.bound");
  const attempts: { headers: Signed; body: string }[] = [];
  let replacedAt = Infinity;
  const server = createServer(async (request, response) => {
    attempts.push({ headers: request.headers as Signed, body: await text(request) });
    await admin("PUT", "/secrets/key", OTHER);
    replacedAt = Math.min(replacedAt, seconds());
    response.writeHead(503, { "retry-after": "1", connection: "close" }).end();
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  const out = (more: object) => admin("POST", "/programs/p/streams/out?wait=100", { url, ...more });
  await out({ body: { é: 1 } });
  const first: Untyped = await eventually("an attempt", () => attempts[0]);
  // A new leader repeats an attempt at once.
  const isLater = ({ headers }: Untyped) => headers["webhook-timestamp"] > replacedAt;
  const second: Untyped = await eventually("a later attempt", () => attempts.find(isLater));
  assert.deepEqual(new Webhook(SECRET).verify(first.body, first.headers), { é: 1 });
  assert.deepEqual(new Webhook(OTHER).verify(second.body, second.headers), { é: 1 });
  assert.equal(first.headers["webhook-id"], second.headers["idempotency-key"].replace(".", ":"));
  assert.equal(first.headers["webhook-id"], second.headers["webhook-id"]);
  assert.ok(first.headers["webhook-timestamp"] < second.headers["webhook-timestamp"]);

  for (const sign of ["key", ["key"]])
    assert.match((await out({ sign })).error.message, /must be a `ctx.secret/);
  assert.match((await out({ headers: { "Webhook-Id": "1" } })).error.message, /set by the system/);
  await admin("PUT", "/secrets/plain", "not Base64!");
  for (const secret of ["plain", "unset"]) await out({ secret });
  const messages = (await failures(5)).map((it) => it.error.message).sort();
  assert.match(messages.join(), /"plain" of `sign` must be Base64.*has no secret "unset"/);
});

test("the command sends a signed delivery", async () => {
  const { got } = await install("command");
  const hook = (stream: string, body: string, secret: string, ...more: string[]) =>
    cluster.command("hook", `command/p/${stream}`, body, "--file", file("key.txt", secret), ...more);
  for (const scheme of Object.keys(SIGNERS)) {
    const printed = await hook(
      `_${scheme}`,
      `@${file("body", "{}")}`,
      `\ufeff${SECRET}\r\n`,
      "-H",
      "Content-Type: a/b",
    );
    assert.match(printed, /^Accepted as command~/);
  }
  assert.deepEqual(
    (await got()).map((run) => run.headers["content-type"] + run.body),
    Array(4).fill("a/b{}"),
  );
  await assert.rejects(hook("_github", "{}", OTHER), /the space's secret "key" has another value/);
  await assert.rejects(hook("got", "{}", SECRET), /has no hook "got"/);
  await assert.rejects(hook("_github", "{}", SECRET, "-H", "a b: c"), /the header "a b" is not valid/);
});

test("a test's cluster signs deliveries and requests by its fake time", async (t) => {
  const [now, signatures] = [1_000_000_000_000, [] as unknown[]];
  const fake = await testCluster({
    binary: BINARY,
    now,
    programs: { p: file("p.js", SOURCE) },
    secrets: { key: SECRET },
    onRequest({ headers }) {
      const expected = new Webhook(SECRET).sign(`${headers.get("webhook-id")}`, new Date(now), "");
      signatures.push(headers.get("webhook-signature") === expected);
      return new Response();
    },
  });
  t.after(() => fake.close());
  const deliver = () =>
    fake.deliver("shop", "p/_standard", { n: 1 }, { id: "one", headers: { "x-kind": "paid" } });
  const [id, client] = [await deliver(), fake.client("shop")];
  await client.program("p").call("out", { url: "https://customer.test/" });
  await fake.advance(3_600_000);
  assert.equal(await deliver(), id);
  const runs: Untyped = await client.program("p").call("got");
  assert.deepEqual(
    [runs.length, runs[0].body, runs[0].headers["x-kind"], signatures],
    [1, '{"n":1}', "paid", [true]],
  );
  await assert.rejects(fake.deliver("shop", "p/_none", ""), /has no hook "_none"/);
});
