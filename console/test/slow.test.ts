// A browser on a slow link.
import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { buildSync } from "esbuild";
import { pretendNode } from "../../sdk/test/pretend.js";
import { PATIENCE_MS, ROOT } from "../../sdk/test/support.js";
import { browse } from "./browser.js";

function servePage(response: ServerResponse, module: string): void {
  const options = { entryPoints: [join(ROOT, module)], bundle: true, globalName: "loaded" };
  const [bundle] = buildSync({ ...options, write: false }).outputFiles;
  response.setHeader("content-type", "text/html").end(`<script>${bundle?.text}</script>`);
}

test("many large writes at once leave the browser a connection for their probes", async (t) => {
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
