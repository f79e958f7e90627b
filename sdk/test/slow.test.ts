// Links, nodes and token functions that are slow.
import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, createServer, type RequestListener, request } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "tidewell";
import WebSocket, { WebSocketServer } from "ws";
import { eventually, PATIENCE_MS, ROOT, Service } from "./support.js";

/** Its sockets take anything, and say nothing. */
async function pretendNode(t: TestContext, onRequest?: RequestListener) {
  const server = createServer(onRequest).listen(0, "127.0.0.1");
  const sockets = new WebSocketServer({ server });
  t.after(() => {
    for (const socket of sockets.clients) socket.terminate();
    server.close().closeAllConnections();
  });
  await once(server, "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, sockets };
}

describe("slowness", { concurrency: true }, () => {
  test("an answer that keeps coming is waited for, and an upload is given time", async (t) => {
    const asked: unknown[] = [];
    const { url } = await pretendNode(t, async (request, response) => {
      if (request.url === "/healthz") return void response.end();
      asked.push(request.method);
      await request.toArray();
      response.setHeader("content-type", "application/json");
      for (let second = 0; second < 9; second++) {
        if (request.url?.includes("/docs")) response.write(" ");
        await sleep(1000);
      }
      response.end('{"seq":1,"docs":[],"next":null}');
    });
    const client = new Client({ url, space: "s", token: "t", timeoutMs: PATIENCE_MS });
    await Promise.all([client.list("").next(), client.put("large", "x".repeat(900_000))]);
    assert.deepEqual(asked.sort(), ["GET", "POST"]);
  });

  test("a large write leaves a silent node", async (t) => {
    const asked: string[] = [];
    const answer: RequestListener = async (request, response) => {
      asked.push(`${request.headers.host}`);
      await request.toArray();
      if (request.headers.host === asked[0]) return;
      response.setHeader("content-type", "application/json").end('{"seq":1}');
    };
    const url = [(await pretendNode(t, answer)).url, (await pretendNode(t, answer)).url];
    await new Client({ url, space: "s", token: "t", timeoutMs: PATIENCE_MS }).put(
      "large",
      "x".repeat(3_000_000),
    );
    assert.equal(new Set(asked).size, 2);
  });

  test("a token function that takes long to fail ends the watches", async (t) => {
    const [{ url }, failure, errors] = [await pretendNode(t), new Error("no server"), [] as Error[]];
    const token = () => sleep(8000).then(() => Promise.reject(failure));
    const client = new Client({ url, space: "s", token, WebSocket, timeoutMs: 1 });
    t.after(() => client.close());
    client.watch({ ids: ["a"] }, () => {}, { onError: (error) => errors.push(error) });
    await eventually("the error", () => errors.length > 0);
    assert.deepEqual(errors, [failure]);
  });

  test("known_issue_six_uploads_leave_no_connection_for_a_probe", async (t) => {
    const agent = new Agent({ maxSockets: 6 });
    t.after(() => agent.destroy());
    let cut = 0;
    const { url } = await pretendNode(t, (request, response) => {
      if (request.url === "/healthz") response.end();
      else request.resume().socket.on("close", () => cut++);
    });
    const fetch = async (url: string | URL | Request, { method, body, signal }: RequestInit = {}) => {
      const options = { agent, method, signal: signal ?? undefined };
      const sent = request(`${url}`, options).on("error", () => {});
      const [response] = await once(sent.end(body), "response");
      return new Response(Buffer.concat(await response.toArray()));
    };
    const client = new Client({ url, space: "s", token: "t", fetch, timeoutMs: 2 * PATIENCE_MS });
    const controller = new AbortController();
    t.after(() => controller.abort());
    // With probes, each would be waited for until the test gives up.
    const put = (n: number) => client.put(`${n}`, "x".repeat(1_000_000), { signal: controller.signal });
    for (let n = 0; n < 6; n++) put(n).catch(() => {});
    await eventually("an upload to a live node to be cut off, which is this issue", () => cut > 0);
  });

  test("known_issue_the_built_in_websocket_keeps_a_script_alive_beside_a_silent_node", async (t) => {
    const { url, sockets } = await pretendNode(t);
    sockets.on("connection", (socket) =>
      socket.on("message", (text) => {
        const { id, watch } = JSON.parse(`${text}`);
        if (watch) socket.send(JSON.stringify({ id, seq: 1, reset: true, docs: [] }), () => socket.pause());
      }),
    );
    const code = `import { Client } from "./sdk/src/index.ts";
      const client = new Client({ url: "${url}", space: "s", token: "t" });
      await new Promise((resolve) => client.watch({ ids: ["a"] }, resolve));
      setTimeout(() => { client.close(); console.log("finished"); }, 500);`;
    const flags = [
      "--import=tsx",
      "--input-type=module",
      ...("WebSocket" in globalThis ? [] : ["--experimental-websocket"]),
    ];
    const script = new Service(process.execPath, [...flags, "--eval", code], ROOT);
    t.after(() => script.stop());
    await script.prints(/finished/);
    await sleep(3000);
    assert.ok(script.isRunning, "the script has ended, so this issue is gone");
    for (const socket of sockets.clients) socket.terminate();
    await eventually("the script to end with its socket", () => !script.isRunning);
  });
});
