// A browser on a slow link.
import assert from "node:assert/strict";
import type { RequestListener, ServerResponse } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pretendNode } from "../../sdk/test/pretend.js";
import { eventually, PATIENCE_MS } from "../../sdk/test/support.js";
import { browse, servePage } from "./browser.js";

test("many large writes at once leave the browser a connection for other requests", async (t) => {
  const held: ServerResponse[] = [];
  let heldAtProbe: number | undefined;
  const { url } = await pretendNode(t, async (request, response) => {
    if (request.url === "/") return servePage(response, "sdk/src/index.ts");
    await request.toArray();
    if (request.url === "/healthz") heldAtProbe ??= held.length;
    if (request.method === "POST") held.push(response);
    else response.end();
    if (heldAtProbe === undefined) return;
    for (const write of held.splice(0)) write.setHeader("content-type", "application/json").end('{"seq":1}');
  });
  const page = await (await browse(t))(url);
  await page.evaluate(`
    const client = new loaded.Client({ url: "${url}", space: "s", token: "t", timeoutMs: ${PATIENCE_MS} });
    setTimeout(() => fetch("/healthz"), 3000);
    Promise.all(Array.from({ length: 9 }, (_, n) => client.put("d" + n, "x".repeat(1e6))))`);
  assert.ok((heldAtProbe ?? Infinity) < 6, `${heldAtProbe} writes came before the first probe`);
});

test("the console waits for an answer that keeps coming, but not for one that has stopped", async (t) => {
  const { url } = await pretendNode(t, async (request, response) => {
    if (request.url === "/") return servePage(response, "console/api.ts");
    response.setHeader("content-type", "application/json");
    for (let piece = 0; piece < 18; piece++) await sleep(500).then(() => response.write(" "));
    if (request.url !== "/stopping") response.end("7");
  });
  const page = await (await browse(t))(url);
  const outcomes = await page.evaluate(`
    const api = new loaded.Api("t", new AbortController().signal);
    Promise.all(["/steady", "/stopping"].map((path) => api.send("GET", path).then(Number, (it) => it.name)))`);
  assert.deepEqual(outcomes, [7, "TimeoutError"]);
});

test("a large write gets its token after its place, and leaves the place if there is none", async (t) => {
  const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/src/index.ts"));
  const page = await (await browse(t))(url);
  const outcomes = await page.evaluate(`(async () => {
    const [now, sent] = [Date.now, []];
    let [tokens, release] = [0, () => {}];
    const released = new Promise((resolve) => { release = resolve; });
    // The second call fails the writes that share it, up to four.
    const token = async () => {
      if (++tokens === 2) throw new RangeError();
      return "e30." + btoa(JSON.stringify({ exp: Date.now() / 1000 + 60 })).replaceAll("=", "") + "." + tokens;
    };
    const fetch = async (url, { headers }) => {
      if (headers && sent.push(headers.get("authorization").at(-1)) === 4) release();
      await released;
      Date.now = () => now() + 100_000;
      return Response.json({ seq: 1 });
    };
    const client = new loaded.Client({ url: "${url}", space: "s", token, fetch, timeoutMs: ${PATIENCE_MS} });
    await Promise.allSettled(Array.from({ length: 12 }, (_, n) => client.put("d" + n, "x".repeat(1e5))));
    return sent.join("");
  })()`);
  assert.match(`${outcomes}`, /^11113{4,7}$/);
});

test("an upload keeps its turn while a quick token function renews its token", async (t) => {
  const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/src/index.ts"));
  const page = await (await browse(t))(url);
  const sent = await page.evaluate(`(async () => {
    const [now, sent, common] = [Date.now, [], { url: "${url}", space: "s", timeoutMs: ${10 * PATIENCE_MS} }];
    const token = () => "e30." + btoa(JSON.stringify({ exp: Date.now() / 1000 + 60 })).replaceAll("=", "") + ".1";
    const fetch = async (url, { headers }) => {
      sent.push(headers.get("authorization").at(-1));
      await new Promise((resolve) => setTimeout(resolve, 50));
      Date.now = () => now() + 100_000;
      return Response.json({ seq: 1 });
    };
    const [busy, brief] = [new loaded.Client({ ...common, token: "t", fetch }), new loaded.Client({ ...common, token, fetch })];
    const writes = [];
    for (let n = 0; n < 20; n++) {
      writes.push((n === 4 ? brief : busy).put("d" + n, "x".repeat(1e5)));
      for (let turn = 0; turn < 20; turn++) await null;
    }
    await Promise.all(writes);
    return sent.join("");
  })()`);
  assert.match(`${sent}`, /^t{4,7}1t+$/);
});

test("a token function that waits keeps no place from another client", async (t) => {
  const { url } = await pretendNode(t, (_, response) => servePage(response, "sdk/src/index.ts"));
  const page = await (await browse(t))(url);
  const seq = await page.evaluate(`(async () => {
    const [now, common] = [Date.now, { url: "${url}", space: "s" }];
    let [tokens, sent, release, hang] = [0, 0, () => {}, () => {}];
    const released = new Promise((resolve) => { release = resolve; });
    const hanging = new Promise((resolve) => { hang = resolve; });
    const token = async () => {
      if (++tokens > 1) await new Promise(() => hang());
      return "e30." + btoa(JSON.stringify({ exp: Date.now() / 1000 + 60 })).replaceAll("=", "") + ".1";
    };
    const fetch = async () => {
      if (++sent === 4) release();
      await released;
      Date.now = () => now() + 100_000;
      return Response.json({ seq: 1 });
    };
    const waiting = new loaded.Client({ ...common, token, fetch, timeoutMs: ${4 * PATIENCE_MS} });
    for (let n = 0; n < 12; n++) waiting.put("d" + n, "x".repeat(1e5));
    await hanging;
    const other = new loaded.Client({ ...common, token: "t", fetch, timeoutMs: ${PATIENCE_MS} });
    return other.put("d", "x".repeat(1e5));
  })()`);
  assert.match(JSON.stringify(seq), /1/);
});

for (const takesSockets of [true, false]) {
  const proxy = takesSockets ? "passes WebSockets" : "passes no WebSocket";
  test(`tabs whose uploads take all connections are not cut off behind a proxy that ${proxy}`, async (t) => {
    let [writes, knocks, cuts] = [0, 0, 0];
    const serve: RequestListener = (request, response) => {
      if (request.url === "/") return servePage(response, "sdk/src/index.ts");
      if (request.url === "/v1/connect") knocks++;
      response.setHeader("access-control-allow-origin", "*");
      if (request.method !== "POST") return void response.end();
      request.resume();
      writes++;
      response.on("close", () => cuts++);
    };
    const [{ url, sockets }, other] = [await pretendNode(t, serve), await pretendNode(t, serve)];
    // Once it is closed, an upgrade is passed on as a plain request.
    if (takesSockets) sockets.on("connection", () => knocks++);
    else sockets.close();
    const open = await browse(t);
    const tabs = [await open(url), await open(url)];
    // Both tabs start at the first node.
    const write = `
      Math.random = () => 0;
      const url = ["${url}", "${other.url}"];
      const client = new loaded.Client({ url, space: "s", token: "t", timeoutMs: ${10 * PATIENCE_MS} });
      for (let n = 0; n < 3; n++) void client.put("d" + n, "x".repeat(3e6)).catch(() => {})`;
    await Promise.all(tabs.map((tab) => tab.evaluate(write)));
    await eventually("a cut, or twelve knocks from each tab", () => cuts > 0 || knocks >= 24);
    assert.deepEqual({ writes, cuts }, { writes: 6, cuts: 0 });
  });
}
