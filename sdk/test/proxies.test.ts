// What a proxy does to paths, and what it answers in a node's place.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { after, type TestContext, test } from "node:test";
import { Admin, signToken } from "tidewell/server";
import WebSocket from "ws";
import { startManualsNginx, startNginx } from "./nginx.js";
import { pretendNode } from "./pretend.js";
import { Cluster, ENV, eventually, FORBIDDEN, ROOT, Service } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

test("the manual's nginx passes paths on unchanged", async (t) => {
  const url = await startManualsNginx(t, Array(3).fill(cluster.nodes[0]?.url));
  const client = cluster.client(await cluster.space(), { url });
  t.after(() => client.close());
  const init = { method: "PUT", body: "1", headers: { authorization: `Bearer ${cluster.token}` } };
  for (const id of ["links/https://a.test/b", "a/../b", "../../../../../c", "%41?#é +"]) {
    await fetch(`${url}/v1/spaces/${client.space}/docs/${encodeURIComponent(id)}`, init);
    assert.equal((await client.list(id).next()).value?.id, id);
  }
  await new Promise((resolve, onError) => client.watch({ ids: ["a"] }, resolve, { onError }));
});

test("the manual's nginx avoids a node that hangs, although the others hold WebSockets", async (t) => {
  let swallowed = 0;
  const hung = await pretendNode(t, () => swallowed++);
  const sound = await Promise.all([1, 2].map(() => pretendNode(t, (_, response) => response.end())));
  const url = await startManualsNginx(t, [hung.url, ...sound.map((it) => it.url)]);
  for (let socket = 0; socket < 9; socket++) await once(new WebSocket(`${url}/v1/socket`), "open");
  for (const socket of hung.sockets.clients) socket.terminate();
  for (let request = 0; request < 12; request++) {
    let [isAnswered, before] = [false, swallowed];
    fetch(`${url}/healthz`).then(
      () => (isAnswered = true),
      () => {},
    );
    await eventually("an answer", () => isAnswered || swallowed > before);
  }
  assert.equal(swallowed, 1);
});

test("no id becomes another path behind an nginx that tidies paths", async (t) => {
  const url = `http://127.0.0.1:${await startNginx(t, cluster, "location /db/ { proxy_pass http://nodes/; }")}/db`;
  const [admin, other] = [new Admin({ url, token: cluster.token }), cluster.client("other")];
  await other.put("a", 1);
  await assert.rejects(admin.cancelTimer("own", "../../other"), TypeError);
  await assert.rejects(admin.cancelRequest("own", "x/../../../other"), TypeError);
  await assert.rejects(cluster.client("own", { url }).result("../../other/docs/a"), TypeError);
  assert.equal(await other.get("a"), 1);
});

test("a proxy's own 401 ends no watch", async (t) => {
  let pages = 5;
  const client = cluster.client(await cluster.space(), {
    WebSocket: FORBIDDEN,
    fetch: async (url, init) =>
      `${url}`.includes("/v1/watch") && pages-- > 0
        ? new Response("<p>Sign in.</p>", { status: 401 })
        : fetch(url, init),
  });
  t.after(() => client.close());
  await new Promise((resolve, onError) => client.watch({ ids: ["a"] }, resolve, { onError }));
  assert.ok(pages < 0);
});

test("a proxy's own page settles nothing", async () => {
  const pages = [
    ...[200, 401, 403, 404].map((status) => new Response("<p>Sorry.</p>", { status })),
    Response.json({ message: "Back soon." }),
    Response.json({ error: { code: "NotFound", message: "no backend" } }, { status: 404 }),
  ];
  const client = cluster.client(await cluster.space(), {
    tenant: 0,
    fetch: async (url, init) => (init?.body && pages.pop()) || fetch(url, init),
  });
  await client.put("a", 1);
  assert.deepEqual([pages.length, await client.get("a")], [0, 1]);
});

test("the 401 of a copy that the client did not send leaves the outcome open", async () => {
  const [signingKey, space] = [await cluster.command("token", "--signing-key"), await cluster.space()];
  const error = { code: "unauthorized", message: "the token has expired", retryable: false };
  const client = cluster.client(space, {
    token: await signToken({ signingKey, space, user: "ada", can: ["write"] }),
    fetch: (url, init) => fetch(url, init).then(() => Response.json({ error }, { status: 401 })),
  });
  await assert.rejects(client.put("a", 1), { name: "UnavailableError" });
});

/** A client of a full space, behind a proxy that holds a copy of its first write. That goes when there is room. */
async function withHiddenCopy(t: TestContext, isCopyQuick = false) {
  const small = await Cluster.start(1, 1, "--space-size", "2MiB");
  t.after(() => small.stop());
  const owner = small.client("full");
  const ids: string[] = [];
  await eventually("a full space", async () => {
    ids.push(`big/${ids.length}`);
    await owner.put(`big/${ids.length - 1}`, "x".repeat(500_000)).catch(() => {});
    return owner.put("probe", ids.length).then(
      () => false,
      (error) => error.status === 413,
    );
  });
  let copy: (() => Promise<Response>) | undefined;
  const sendCopy = async () => {
    await owner.commit({ delete: ids });
    await eventually("room", async () => (await copy?.())?.status !== 413);
  };
  const client = small.client("full", {
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (copy || !`${url}`.endsWith("/commit")) return response;
      copy = () => fetch(url, { ...init, signal: null });
      if (isCopyQuick) await sendCopy();
      return response;
    },
  });
  return { client, sendCopy, admin: new Admin({ url: small.nodes.map((it) => it.url), token: small.token }) };
}

test("a write that a full space has refused takes no effect through a hidden copy", async (t) => {
  const { client, sendCopy, admin } = await withHiddenCopy(t);
  await assert.rejects(client.put("a", 1), { name: "RequestError", code: "limit_exceeded" });
  const deployed = admin.deploy("full", "p", { source: "export default {}" });
  await assert.rejects(deployed, { name: "RequestError", code: "limit_exceeded" });
  await sendCopy();
  assert.equal(await client.get("a"), undefined);
});

test("a write succeeds if its hidden copy has found room", async (t) => {
  const { client } = await withHiddenCopy(t, true);
  await client.put("a", 1);
  assert.equal(await client.get("a"), 1);
});

test("a full space leaves the application's own key open", async (t) => {
  const { client, sendCopy } = await withHiddenCopy(t);
  await assert.rejects(client.put("a", 1, { key: "k" }), {
    name: "UnavailableError",
    key: "k",
    message: /full/,
  });
  await sendCopy();
  await client.put("a", 1, { key: "k" });
});

test("only a refusal that is stored under the key says that a write changed nothing", async () => {
  const admin = new Admin({ url: cluster.nodes.map((it) => it.url), token: cluster.token });
  const space = await cluster.space();
  const client = cluster.client(space, {
    async fetch(url, init) {
      if (`${url}`.endsWith("/commit") && (await fetch(url, init)).ok) await admin.deleteSpace(space);
      return fetch(url, init);
    },
  });
  await assert.rejects(client.put("a", 1, { key: "k" }), {
    code: "wrong_tenant",
    mayHaveTakenEffect: true,
    key: "k",
  });
  const plain = cluster.client(await cluster.space());
  await assert.rejects(plain.program("absent").post("add", 1), {
    code: "not_found",
    mayHaveTakenEffect: false,
  });
});

for (const fate of ["closes", "ignores"]) {
  test(`a script ends, after few attempts, if its proxy ${fate} each tunnel`, async (t) => {
    const sockets: Socket[] = [];
    const proxy = createServer((socket) => {
      sockets.push(socket.on("error", () => {}).on("data", () => fate === "closes" && socket.end()));
    }).listen(0, "127.0.0.1");
    t.after(() => proxy.close());
    await once(proxy, "listening");
    const code = `import { Client } from "./sdk/src/node/index.ts";
      const client = new Client({ url: "https://127.0.0.1:1", space: "s", token: "t", timeoutMs: 3000 });
      console.log(await client.get("a").catch((error) => error.name));`;
    const env = { PATH: ENV.PATH, HTTPS_PROXY: `http://127.0.0.1:${(proxy.address() as AddressInfo).port}` };
    const script = new Service(
      process.execPath,
      ["--import=tsx", "--input-type=module", "--eval", code],
      ROOT,
      env,
    );
    t.after(() => script.stop());
    await script.prints(/UnavailableError/);
    assert.ok(sockets.length < 30, `${sockets.length} connections`);
    await eventually("the script to end", () => !script.isRunning);
  });
}
