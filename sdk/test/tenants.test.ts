import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { UnsecuredJWT } from "jose";
import { Client } from "tidewell";
import { Admin, signToken } from "tidewell/server";
import { Cluster, eventually } from "./support.js";

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start(1, 1);
});
after(() => cluster.stop());

const newAdmin = () => new Admin({ url: cluster.nodes.map((node) => node.url), token: cluster.token });
const WRONG = { name: "RequestError", code: "wrong_tenant" };

test("an admin's client writes only to the tenant of its first request", async () => {
  const [writer, reader] = [cluster.client("kept"), cluster.client("kept")];
  await writer.put("doc", 1);
  await reader.get("doc");
  const tenant = await newAdmin().deleteSpace("kept");

  // So many at once go over a WebSocket.
  const next = cluster.client("kept");
  await Promise.all(Array.from({ length: 50 }, (_, n) => next.put(`doc/${n}`, n)));
  await cluster.client("kept", { tenant }).put("doc", 2);
  for (const former of [writer, reader, cluster.client("kept", { tenant: 0 })]) {
    await assert.rejects(former.put("doc", 3), WRONG);
  }
  assert.equal(await next.get("doc"), 2);
});

test("a write whose first attempt is lost during a deletion is not repeated for the next tenant", async () => {
  let isFirst = true;
  const losing: typeof fetch = async (url, init) => {
    if (init?.method === "GET" || !isFirst) return fetch(url, init);
    isFirst = false;
    await newAdmin().deleteSpace("lost");
    throw new Error("the link broke");
  };
  const error = await cluster
    .client("lost", { fetch: losing })
    .put("doc", 1)
    .catch((error) => error);
  assert.deepEqual([error.name, error.cause.code], ["UnavailableError", "wrong_tenant"]);
  assert.equal(await cluster.client("lost").get("doc"), undefined);
});

test("an `Admin` deletes no later tenant than it knows, unless it is told the number", async () => {
  const stale = newAdmin();
  await stale.timers("known").next();
  const tenant = await newAdmin().deleteSpace("known");
  await cluster.client("known").put("doc", 1);
  await assert.rejects(stale.deleteSpace("known"), WRONG);
  assert.deepEqual([await stale.tenant("known"), await cluster.client("known").get("doc")], [tenant, 1]);
  assert.ok((await stale.deleteSpace("known", { tenant })) > tenant);
});

test("a signed token opens only its own tenant", async () => {
  const signingKey = await cluster.command("token", "--signing-key");
  const sign = (tenant?: number) =>
    signToken({ signingKey, space: "signed", tenant, user: "ada", can: ["write"] });
  const write = async (tenant?: number) =>
    cluster.client("signed", { token: await sign(tenant) }).put("doc", 1);
  await write();
  await write(await newAdmin().deleteSpace("signed"));
  await assert.rejects(write(), { name: "AuthError", message: /tidewell_tenant/ });
  await assert.rejects(sign(1.5), TypeError);
});

test("first calls share one question for the tenant, and another asks if the asker is stopped", async () => {
  const [controller, sent] = [new AbortController(), [] as string[]];
  const fetch: typeof globalThis.fetch = async (_, init) => {
    sent.push(`${init?.method} ${new Headers(init?.headers).get("tidewell-tenant")}`);
    if (sent.length > 1) return Response.json({ seq: 9, tenant: 7 });
    controller.abort();
    return new Promise(() => {});
  };
  const token = new UnsecuredJWT({ admin: true }).encode();
  const client = new Client({ url: "http://127.0.0.1:1", space: "a", token, fetch });
  const stopped = assert.rejects(client.put("a", 1, { signal: controller.signal }), { name: "AbortError" });
  await Promise.all([stopped, client.put("b", 1), client.put("c", 1)]);
  assert.deepEqual(sent, ["GET null", "GET null", "POST 7", "POST 7"]);
});

test("a lost write does not follow its renewed token to the next tenant, but a new one does", async () => {
  const [signingKey, space] = [await cluster.command("token", "--signing-key"), "renewed"];
  let [tenant, isLosing] = [0, true];
  const controller = new AbortController();
  const client = cluster.client(space, {
    token: () => signToken({ signingKey, space, tenant, user: "ada", can: ["write"] }),
    async fetch(url, init) {
      if (!isLosing) return fetch(url, init);
      isLosing = false;
      const isSecond = tenant > 0;
      tenant = await newAdmin().deleteSpace(space);
      throw isSecond ? controller.abort() : new Error("the link broke");
    },
  });
  const lost = await client.put("doc", 1).catch((error) => error);
  isLosing = true;
  const { key } = await client.put("doc", 2, { signal: controller.signal }).catch((error) => error);
  const repeated = await client.put("doc", 2, { key }).catch((error) => error);
  assert.deepEqual([lost.cause?.code, repeated.cause?.code], ["unauthorized", "unauthorized"]);
  assert.equal(await cluster.client(space).get("doc"), undefined);
  tenant = await newAdmin().deleteSpace(space);
  // This one begins under the former tenant's token too.
  await assert.rejects(client.put("doc", 3), { name: "AuthError" });
  assert.equal(await cluster.client(space).get("doc"), undefined);
  await client.put("doc", 4);
});

test("an admin's watches end with their tenant, and its client then writes to no other", async (t) => {
  for (const options of [{}, { WebSocket: undefined }]) {
    const client = cluster.client("watched", options);
    t.after(() => client.close());
    await cluster.client("watched").put("doc", "former");
    const seen: unknown[] = [];
    const onError = (error: Error) => seen.push(error.name);
    client.watch({ ids: ["doc"] }, (snapshot) => seen.push(snapshot.get("doc")), { onError });
    await eventually("the first state", () => seen.length > 0);
    await newAdmin().deleteSpace("watched");
    await cluster.client("watched").put("doc", "next");
    await eventually("the end", () => seen.length > 1);
    assert.deepEqual(seen, ["former", "RequestError"]);
    await assert.rejects(client.put("copy", seen[0]), WRONG);
  }
});
