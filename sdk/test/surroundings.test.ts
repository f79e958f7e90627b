// The client behind proxies, and where it has few globals.
import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFileSync, symlinkSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, type TestContext, test } from "node:test";
import { runInNewContext } from "node:vm";
import { buildSync } from "esbuild";
import type { Client, ClientOptions } from "tidewell";
import { signToken } from "tidewell/server";
import WebSocket from "ws";
import { browse, servePage } from "../../console/test/browser.js";
import { startNginx } from "./nginx.js";
import { pretendNode } from "./pretend.js";
import { Cluster, ENV, eventually, ROOT, run, scratchFolder } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());
const signingKey = await cluster.command("token", "--signing-key");
const nodeUrl = cluster.nodes[0]?.url ?? "";

async function behind(
  t: TestContext,
  settings: string,
  options: Partial<ClientOptions> = {},
  space?: string,
) {
  const port = await startNginx(t, cluster, `location /api/db/ { proxy_pass http://nodes/; ${settings} }`);
  const client = cluster.client(space ?? (await cluster.space()), {
    url: `http://127.0.0.1:${port}/api/db/`,
    ...options,
  });
  t.after(() => client.close());
  return client;
}

/** Watches that begin one after the other, of which some end, all follow the writes. */
async function followsWrites(client: Client) {
  const [products, text] = [[] as number[], "é€😀\n".repeat(20_000)];
  let note: unknown;
  client.watch({ prefixes: ["notes/"] }, (state) => {
    note = state.get("notes/1");
  });
  for (let by = 0; by < 20; by++) {
    client.program("sample").watchQuery("times", { by }, (product) => products.splice(by, 1, product));
    const stop = client.watch({ ids: [`passing/${by}`] }, () => {});
    await eventually("its first state", () => products.length > by);
    stop();
  }
  for (const count of [1, 2]) {
    await client.commit({ set: { count, "notes/1": text + count } });
    await eventually(
      "the write",
      () => note === text + count && products.every((it, by) => it === by * count),
    );
  }
  const error = await new Promise<Error>((onError) =>
    client.program("sample").watchQuery("none", null, () => {}, { onError }),
  );
  assert.equal(error.name, "RequestError");
}

for (const [kind, settings] of Object.entries({
  "passes no WebSocket": "",
  "also gathers each response": "proxy_ignore_headers X-Accel-Buffering;",
  "passes WebSockets":
    "proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection;",
})) {
  test(`watches work under a path of a proxy that ${kind}, on two connections at most`, async (t) => {
    const signals: AbortSignal[] = [];
    let most = 0;
    const client = await behind(t, settings, {
      fetch(url, init) {
        if (`${url}`.includes("/v1/watch")) signals.push(init?.signal ?? assert.fail());
        most = Math.max(most, signals.filter(({ aborted }) => !aborted).length);
        return fetch(url, init);
      },
    });
    await followsWrites(client);
    client.close();
    assert.ok(most <= 2 && signals.every(({ aborted }) => aborted), `${most} at once`);
  });
}

test("over HTTP a token is renewed unnoticed, and one that expires or lacks a right ends its watches", async (t) => {
  const space = await cluster.space();
  const sign = () =>
    signToken({ signingKey, space, user: "ada", can: ["read:a", "write"], expiresInSeconds: 4 });
  const [renewing, fixed] = [
    await behind(t, "", { token: sign }, space),
    await behind(t, "", { token: await sign() }, space),
  ];
  const end = (client: Client, id: string) =>
    new Promise((_, onError) => client.watch({ ids: [id] }, () => {}, { onError }));
  const shown: unknown[] = [];
  renewing.watch({ ids: ["a"] }, (state) => shown.push(state.get("a")));
  await assert.rejects(end(renewing, "b"), { status: 403 });
  await assert.rejects(end(fixed, "a"), { status: 401 });
  await renewing.put("a", 1);
  await eventually("the write", () => shown.length > 1);
  assert.deepEqual(shown, [undefined, 1]);
});

for (const areHidden of [true, false]) {
  test(`many ${areHidden ? "tabs" : "windows"} and clients without a WebSocket leave the browser connections for calls`, async (t) => {
    const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/src/index.ts"));
    const routes = `location = / { proxy_pass ${url}; } location / { proxy_pass http://nodes; }`;
    const [origin, open] = [`http://127.0.0.1:${await startNginx(t, cluster, routes)}`, await browse(t)];
    const options = JSON.stringify({ url: origin, space: await cluster.space(), token: cluster.token });
    const tabs = [];
    for (const isHidden of [areHidden, areHidden, areHidden, false]) {
      const tab = await open(origin);
      // A browser under a test's control calls every tab visible.
      await tab.evaluate(`
      globalThis.shown = [];
      globalThis.clients = Array.from({ length: 7 }, () => new loaded.Client(${options}));
      clients.forEach((client, at) => client.watch({ ids: ["a"] }, (state) => shown[at] = state.get("a") ?? 0))`);
      await tab.waitForFunction(`shown.join("") === "0000000"`);
      await tab.evaluate(`
      Object.defineProperty(document, "hidden", { value: ${isHidden} });
      document.dispatchEvent(new Event("visibilitychange"))`);
      tabs.push(tab);
    }
    await tabs[3]?.evaluate(`clients[0].put("a", 1)`);
    for (const tab of tabs) await tab.waitForFunction(`shown.join("") === "1111111"`);
  });
}

test("watches move to a WebSocket once one gets through", async (t) => {
  let [tries, updates] = [0, 0];
  class Late extends WebSocket {
    constructor(url: string) {
      super(++tries === 1 ? url.replace("/v1/connect", "/healthz") : url);
      this.on("message", (text) => `${text}`.includes('"docs"') && updates++);
    }
  }
  const [client, shown] = [cluster.client(await cluster.space(), { WebSocket: Late }), [] as unknown[]];
  t.after(() => client.close());
  client.watch({ ids: ["a"] }, (state) => shown.push(state.get("a")));
  await eventually("the socket", () => updates > 0);
  await client.put("a", 1);
  await eventually("the write", () => updates > 1);
  assert.deepEqual(shown, [undefined, 1]);
});

test("a request for many watches takes only watches, each with an id of its own", async () => {
  const ask = (body: unknown, token = cluster.token) =>
    fetch(`${nodeUrl}/v1/watch?once=true`, {
      method: "POST",
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify(body),
    });
  const [watch, path] = [{ space: "s", ids: ["a"] }, "/v1/spaces/s/docs/a"];
  for (const body of [
    {},
    [{ id: 0, watch }],
    [
      { id: 1, watch },
      { id: 1, watch },
    ],
    [{ id: 1, method: "PUT", path, body: 1 }],
  ]) {
    assert.equal((await ask(body)).status, 400);
  }
  assert.equal((await ask([{ id: 1, watch }], "none")).status, 401);
  const stranger = await signToken({ signingKey, space: "other", user: "ada", can: ["read"] });
  assert.match(await (await ask([{ id: 1, watch }], stranger)).text(), /"id":1,"status":403/);
  const text = await (
    await ask([
      { id: 1, watch },
      { id: 2, watch: {} },
    ])
  ).text();
  assert.match(text, /"id":2,"status":400.*"id":1,"seq":0,"reset":true/s);
});

for (const [way, Socket] of [
  ["with", WebSocket],
  ["without", undefined],
] as const) {
  test(`the client needs no globals but timers, ${way} a WebSocket`, async (t) => {
    const entryPoints = [join(ROOT, "sdk/src/index.ts")];
    const [bundle] = buildSync({ entryPoints, bundle: true, globalName: "sdk", write: false }).outputFiles;
    const sdk = runInNewContext(`${bundle?.text}; sdk`, {
      setTimeout,
      clearTimeout,
      setInterval,
      clearInterval,
    });
    const space = await cluster.space();
    const options = {
      url: nodeUrl,
      space,
      token: () => signToken({ signingKey, space, user: "zoë", can: ["read", "write", "post", "query"] }),
    };
    assert.throws(() => new sdk.Client(options), /needs one as an option/);
    const client: Client = new sdk.Client({ ...options, fetch, WebSocket: Socket });
    t.after(() => client.close());
    await followsWrites(client);
    const sample = client.program("sample");
    const results = await Promise.all(
      Array.from({ length: 20 }, () => sample.call("next", { after: 2n ** 60n }, { optimistic: {} })),
    );
    assert.deepEqual(new Set(results), new Set([2n ** 60n + 1n]));
    await client.put("a b&c/1", 1);
    assert.equal((await client.list("a b&c/").next()).value.id, "a b&c/1");
    const signal = { aborted: true } as AbortSignal;
    await assert.rejects(client.get("count", { signal }), { name: "AbortError" });
    const offline = new sdk.Client({ ...options, fetch: () => Promise.reject(new Error()), timeoutMs: 200 });
    await assert.rejects(offline.put("a", 1), { name: "UnavailableError" });
  });
}

test("in Node.js, calls and watches go through HTTPS_PROXY, except to the hosts of NO_PROXY", async (t) => {
  const [key, cert] = [join(scratchFolder(), "key"), join(scratchFolder(), "cert")];
  const request =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1";
  await run("openssl", [...request.split(" "), "-keyout", key, "-out", cert]);
  const port = await startNginx(
    t,
    cluster,
    `ssl_certificate ${cert}; ssl_certificate_key ${key}; location / { proxy_pass http://nodes; }`,
    "ssl",
  );
  const tunnels: unknown[] = [];
  const proxy = createServer().listen(0, "127.0.0.1");
  proxy.on("connect", ({ url }, socket) => {
    tunnels.push(url);
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(socket, connect(port, "127.0.0.1"), socket, () => {});
  });
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const project = scratchFolder();
  await run(join(ROOT, "node_modules/.bin/tsc"), ["-p", "sdk", "--outDir", join(project, "dist")], ROOT);
  copyFileSync(join(ROOT, "sdk/package.json"), join(project, "package.json"));
  symlinkSync(join(ROOT, "node_modules"), join(project, "node_modules"));
  const count = async (port: number, NO_PROXY: string) => {
    const options = { url: `https://127.0.0.1:${port}`, space: await cluster.space(), token: cluster.token };
    const script = `
      import { Client } from "tidewell";
      import WebSocket from "ws";
      const client = new Client({ ...${JSON.stringify(options)}, WebSocket });
      const sample = client.program("sample");
      sample.watchQuery("times", { by: 2 }, (n) => n ? client.close(console.log(n)) : sample.call("add", { by: 3 }));`;
    const HTTPS_PROXY = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
    const env = { PATH: ENV.PATH, TMPDIR: ENV.TMPDIR, HTTPS_PROXY, NO_PROXY, NODE_EXTRA_CA_CERTS: cert };
    return run(process.execPath, ["--input-type=module", "--eval", script], project, env);
  };
  assert.deepEqual([await count(port, "127.0.0.1"), tunnels], ["6", []]);
  // Nothing listens on this port of the test's own block, so only the proxy can get there.
  assert.deepEqual([await count(port + 1, ""), new Set(tunnels)], ["6", new Set([`127.0.0.1:${port + 1}`])]);
});
