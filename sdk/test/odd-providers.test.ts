// Identity providers that differ from the usual one in their keys, tokens, servers or clocks.
import assert from "node:assert/strict";
import { createPublicKey, type JsonWebKey, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { gzipSync } from "node:zlib";
import { type JWTPayload, SignJWT } from "jose";
import { AuthError } from "tidewell";
import { Admin, type IssuerTerms } from "tidewell/server";
import WebSocket from "ws";
import { type Key, newKey } from "./provider.js";
import { Cluster, eventually, scratchFolder } from "./support.js";

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start(3, 0);
});
after(() => cluster.stop());

const seconds = () => Math.floor(Date.now() / 1000);
const jwkOf = ({ secret, kid }: Key): JsonWebKey => ({
  ...createPublicKey(secret).export({ format: "jwk" }),
  kid,
});

/** Each has a space of its own. */
async function start(t: TestContext, key = newKey("ES256")) {
  const server = createServer((request, response) => {
    response.setHeader("date", new Date(Date.now() + 1000 * provider.aheadS).toUTCString());
    if (request.url?.startsWith("/keys")) return provider.serveKeys(request, response);
    response.end(JSON.stringify({ issuer: url, jwks_uri: `${url}/keys` }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const [url, space] = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`, `s-${randomUUID()}`];
  const admin = new Admin({ url: cluster.nodes.map((it) => it.url), token: cluster.token });
  const sign = (claims: JWTPayload = {}, { alg, kid, secret } = key) => {
    const iat = seconds() + provider.aheadS;
    return new SignJWT({
      iss: url,
      aud: "app",
      sub: "ada",
      jti: randomUUID(),
      iat,
      exp: iat + 900,
      ...claims,
    })
      .setProtectedHeader({ alg, kid })
      .sign(secret);
  };
  const provider = {
    url,
    space,
    admin,
    sign,
    keys: [jwkOf(key)] as unknown[],
    aheadS: 0,
    serveKeys(_: IncomingMessage, response: ServerResponse): unknown {
      return response.end(JSON.stringify({ keys: provider.keys }));
    },
    add: (terms: Partial<IssuerTerms> = {}) =>
      admin.addIssuer({ url, audience: "app", space, can: ["read", "write"], ...terms }),
    /** The status of a write's final answer. */
    async write(token: string | Promise<string>, at = cluster): Promise<number> {
      const init = { method: "PUT", body: "1", headers: { authorization: `Bearer ${await token}` } };
      let status = 0;
      await eventually("a final answer", async () => {
        const answer = await fetch(`${at.nodes[0]?.url}/v1/spaces/${space}/docs/a`, init);
        await answer.text();
        ({ status } = answer);
        return status !== 503;
      });
      return status;
    },
    /** Deletes the space, and gives the provider its next tenant. */
    async passOn(): Promise<void> {
      await cluster.client(space).put("a", 0);
      await provider.add({ tenant: await admin.deleteSpace(space) });
    },
  };
  return provider;
}

test("a token that lists several clients has the rights of its own", async (t) => {
  const { add, write, sign } = await start(t);
  const aud = ["office", "portal"];
  await add({ audience: "office" });
  assert.equal(await write(sign({ aud, azp: "portal" })), 401);
  assert.equal(await write(sign({ aud, azp: "another" })), 200);
  await add({ audience: "portal", can: ["read"] });
  const tokens = [{ azp: "portal" }, { client_id: "portal" }, { azp: "office" }, {}];
  for (const order of [aud, [...aud].reverse()]) {
    const statuses = [];
    for (const claims of tokens) statuses.push(await write(sign({ aud: order, ...claims })));
    assert.deepEqual(statuses, [403, 403, 200, 401]);
  }
});

test("a notice of a logout signs nobody in, nor does an address that is not said to be verified", async (t) => {
  const { add, write, sign } = await start(t);
  await add({ user: "{email}" });
  const verified = { email: "ada@example.com", email_verified: true };
  const logout = { "http://schemas.openid.net/event/backchannel-logout": {} };
  const tokens = [{}, { events: ["concert"] }, { events: logout }, { email_verified: undefined }];
  const statuses = await Promise.all(tokens.map((it) => write(sign({ ...verified, ...it }))));
  assert.deepEqual(statuses, [200, 200, 401, 401]);
});

test("only an answer without a list of keys leaves a key in use that it lacks", async (t) => {
  const [old, next] = [newKey("ES256"), newKey("ES256")];
  const provider = await start(t, old);
  const odd = [{ ...jwkOf(old), kid: 7 }, { use: "enc" }, null, { ...jwkOf(old), alg: "ES384" }];
  const many = Array.from({ length: 60 }, (_, n) => ({ ...jwkOf(next), kid: `${n}` }));
  for (const [keys, expected] of [
    [undefined, [200]],
    [[], [401, 401]],
    [odd, [401, 401]],
    [
      [...odd, ...many, jwkOf(next)],
      [401, 200],
    ],
  ] as const) {
    provider.keys = [jwkOf(old)];
    await provider.add();
    assert.equal(await provider.write(provider.sign()), 200);
    provider.keys = keys as never;
    // An unknown key has the node look.
    const later = keys ? [await provider.write(provider.sign({}, next))] : [];
    if (!keys) await provider.add();
    assert.deepEqual([await provider.write(provider.sign()), ...later], expected);
  }
});

test("a new key under the old id works at once", async (t) => {
  const old = newKey("ES256");
  const provider = await start(t, old);
  await provider.add();
  assert.equal(await provider.write(provider.sign()), 200);
  const next = { ...newKey("ES256"), kid: old.kid };
  provider.keys = [jwkOf(next)];
  assert.equal(await provider.write(provider.sign({}, next)), 200);
});

test("a key's numbers may have more or fewer leading zeros", async (t) => {
  const bytesOf = (text = "") => Buffer.from(text, "base64url");
  const longer = (text?: string) => Buffer.concat([Buffer.alloc(2), bytesOf(text)]).toString("base64url");
  let ec = newKey("ES256");
  while (bytesOf(jwkOf(ec).x)[0] !== 0) ec = newKey("ES256");
  const [rsa, provider] = [newKey(), await start(t)];
  const [{ n, e }, { x, y }] = [jwkOf(rsa), jwkOf(ec)];
  provider.keys = [
    { ...jwkOf(rsa), n: longer(n), e: longer(e) },
    { ...jwkOf(ec), x: bytesOf(x).subarray(1).toString("base64url"), y: longer(y) },
  ];
  await provider.add();
  assert.deepEqual(
    await Promise.all([rsa, ec].map((it) => provider.write(provider.sign({}, it)))),
    [200, 200],
  );
});

test("keys may have their own media type, gzip and a redirect, but none to plain HTTP elsewhere", async (t) => {
  const provider = await start(t);
  let location = "/keys/2";
  provider.serveKeys = ({ url, headers }, response) => {
    if (!headers.accept?.includes("application/jwk-set+json")) return response.writeHead(406).end();
    if (url === "/keys") return response.writeHead(302, { location }).end();
    response.writeHead(200, { "content-encoding": "gzip" });
    return response.end(gzipSync(JSON.stringify({ keys: provider.keys })));
  };
  await provider.add();
  assert.equal(await provider.write(provider.sign()), 200);
  await provider.admin.removeIssuer(provider.url);
  location = "http://keys.invalid/";
  await assert.rejects(provider.add(), /must be a URL with https/);
  location = "/keys";
  await assert.rejects(provider.add(), /redirects/);
});

test("any change of the tenant refuses earlier tokens, and no fresh ones that are dated back", async (t) => {
  const provider = await start(t);
  const { add, write, sign } = provider;
  await add();
  const dated = (age: number) => ({ iat: seconds() - age, nbf: seconds() - age });
  const earlier = [sign(dated(10)), sign({ ...dated(310), uti: "a" }), sign({ ...dated(310), auth_time: 1 })];
  await provider.passOn();
  const fresh = [sign({ ...dated(300), uti: "b" }), sign({ ...dated(60), auth_time: seconds() })];
  assert.deepEqual(
    await Promise.all([...earlier, ...fresh].map((it) => write(it))),
    [401, 401, 401, 200, 200],
  );

  const other = await start(t);
  await other.add({ tenant: 5 });
  await other.add({ tenant: 0 });
  assert.deepEqual([await other.write(other.sign(dated(10))), await other.write(other.sign())], [401, 200]);
});

test("a provider whose clock is ahead opens no space that a restore lacks to its earlier tokens", async (t) => {
  const provider = await start(t);
  provider.aheadS = 3600;
  await provider.add();
  const [backup, earlier] = [join(scratchFolder(), "backup"), await provider.sign()];
  await cluster.command("backup", "--to", backup);
  provider.aheadS += 10;
  const restored = await Cluster.start(1, 0);
  t.after(() => restored.stop());
  await restored.command("restore", "--from", backup);
  await eventually("a later token", async () => (await provider.write(provider.sign(), restored)) === 200);
  assert.equal(await provider.write(earlier, restored), 401);
});

test("a call keeps the user and tenant that the terms give its first token", async (t) => {
  const provider = await start(t);
  const expired = (claims: JWTPayload) => provider.sign({ ...claims, exp: 1 });
  const put = (id: string, first: Promise<string>, claims: JWTPayload) => {
    const tokens = [first];
    const client = cluster.client(provider.space, { token: () => tokens.pop() ?? provider.sign(claims) });
    return client.put(id, 1).finally(() => client.close());
  };
  await provider.add({ user: "{name}" });
  await put("same", expired({ name: "ada" }), { name: "ada" });
  await assert.rejects(put("user", expired({ name: "ada" }), { name: "eve" }), /another user/);

  const earlier = expired({ name: "ada", iat: seconds() - 10 });
  await provider.passOn();
  await assert.rejects(put("tenant", earlier, { name: "ada" }), /earlier tenant/);
  await put("fresh", expired({ name: "ada" }), { name: "ada" });
  const next = cluster.client(provider.space);
  assert.deepEqual([await next.get("tenant"), await next.get("fresh")], [undefined, 1]);
});

test("a watch over a WebSocket ends with its provider, also if each of its tokens is new", async (t) => {
  const { add, sign, space, admin, url } = await start(t);
  await add();
  const [client, errors] = [cluster.client(space, { token: sign, WebSocket }), [] as unknown[]];
  t.after(() => client.close());
  await new Promise((seen) => client.watch({ ids: ["a"] }, seen, { onError: (it) => errors.push(it) }));
  await admin.removeIssuer(url);
  await eventually("the watch's end", () => errors.length > 0);
  assert.ok(errors[0] instanceof AuthError);
});
