import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createElement } from "react";
import { renderToString } from "react-dom/server";
import { signToken } from "tidewell/server";
import { browse, servePage } from "../../console/test/browser.js";
import { App } from "./hooks-page.js";
import { pretendNode } from "./pretend.js";
import { Cluster, eventually, ROOT } from "./support.js";

test("hooks render on a server, hydrate under StrictMode, share their watches and end them", async (t) => {
  const cluster = await Cluster.start(1, 1, "--allow-origin", "*");
  t.after(() => cluster.stop());
  await cluster.command("deploy", "--space", "s", join(ROOT, "sdk/test/ranked.ts"));
  const other = cluster.client("s");
  await other.commit({ set: { "items/1": { rank: 1 }, "items/2": { rank: 2 }, "items/3": { rank: 3 } } });

  const unused = t.mock.fn(fetch);
  const html = renderToString(
    createElement(App, { client: cluster.client("s", { fetch: unused, WebSocket: unused as never }) }),
  );
  assert.match(html, /document: .*loading/);

  const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/test/hooks-page.tsx"));
  const page = await (await browse(t))("about:blank");
  const [complaints, watches] = [[] as string[], [] as string[]];
  let [sockets, gate, release] = [0, Promise.resolve(), () => {}];
  const hold = () => {
    gate = new Promise((resolve) => {
      release = resolve;
    });
  };
  page.on(
    "console",
    (it) => it.type() === "error" && !it.text().includes("422") && complaints.push(it.text()),
  );
  await page.route("**/streams/**", (route) => gate.then(() => route.continue()));
  await page.routeWebSocket(/connect/, (socket) => {
    const node = socket.connectToServer();
    sockets++;
    socket.onClose(() => sockets--);
    socket.onMessage((text) => {
      const { watch } = JSON.parse(`${text}`);
      if (watch) watches.push(JSON.stringify(watch));
      void gate.then(() => node.send(text));
    });
  });
  await page.goto(url);
  const options = { url: cluster.nodes[0]?.url, space: "s", token: cluster.token };
  await page.evaluate(
    `document.body.innerHTML = ${JSON.stringify(`<main>${html}</main>`)}; loaded.hydrate(${JSON.stringify(options)})`,
  );
  const shows = async (...texts: string[]) => {
    for (const text of texts) await page.locator("section").last().getByText(text, { exact: true }).waitFor();
  };
  const press = (name: string) => page.getByRole("button", { name }).last().click();

  await shows(
    'document: {"rank":1} live.',
    "derived: 3 live.",
    "query: 1 live.",
    "skipped: .",
    "pages: 1,2….",
  );
  await press("more");
  await shows("pages: 1,2,3.");

  hold();
  await press("refused");
  await shows('document: {"rank":-1} live.', "call: pending.");
  release();
  await shows('document: {"rank":1} live.', "call: RejectedError.");

  hold();
  await page.getByLabel("id").fill("items/4");
  await shows("document: loading.", "query: loading.", "kept: 1 loading.");
  release();
  await shows("document: live.", "query: live DerivedError.");
  await other.put("items/4", { rank: 4 });
  await shows("query: 4 live.", "kept: 4 live.", "derived: 4 live.", "pages: 1,2,3,4.");

  assert.deepEqual(
    [sockets, watches, complaints],
    [1, [...new Set(watches)].filter((it) => !it.includes("never")), []],
  );
  await page.getByLabel("id").fill("");
  await eventually("the socket to close", () => sockets === 0);
  assert.equal(unused.mock.callCount(), 0);

  await page.evaluate(`loaded.render(${JSON.stringify(options)})`);
  await shows("derived: 4 live.", "pages: 1,2….");
});

test("a new component starts a watch that has ended again, and a kept result stays on the way back to it", async (t) => {
  const cluster = await Cluster.start(1, 1, "--allow-origin", "*");
  t.after(() => cluster.stop());
  await cluster.command("deploy", "--space", "s", join(ROOT, "sdk/test/ranked.ts"));
  await cluster.client("s").put("items/1", { rank: 1 });
  const signingKey = await cluster.command("token", "--signing-key");
  const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/test/hooks-page.tsx"));
  const page = await (await browse(t))("about:blank");
  let [hasTokens, isLosing] = [false, false];
  await page.exposeFunction("token", () =>
    hasTokens
      ? signToken({ signingKey, space: "s", user: "ada", can: ["read", "query"] })
      : assert.fail("no token"),
  );
  await page.routeWebSocket(/connect/, (socket) => {
    const node = socket.connectToServer();
    socket.onMessage((text) => isLosing || node.send(text));
  });
  await page.goto(url);
  const options = JSON.stringify({ url: cluster.nodes[0]?.url, space: "s", timeoutMs: 200 });
  await page.evaluate(`globalThis.mount = loaded.mounter({ ...${options}, token }); mount(1, "items/1")`);
  await page.getByText(/^query: \w*Error\.$/).waitFor();
  hasTokens = true;
  await page.evaluate(`mount(2, "items/1")`);
  for (const text of ["kept: 1 live.", "pages: 1."]) await page.getByText(text, { exact: true }).waitFor();

  isLosing = true;
  for (const id of ["items/2", "items/1"]) {
    await page.evaluate(`mount(2, "${id}")`);
    await sleep(500);
  }
  assert.equal(await page.getByText("kept:").textContent(), "kept: 1 loading.");
});
