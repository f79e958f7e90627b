import assert from "node:assert/strict";
import { test } from "node:test";
import WebSocket from "ws";
import type Sample from "./sample.js";
import { Cluster, eventually } from "./support.js";

/** Enough for the client to share a WebSocket among them. */
const POSTERS = 8;

for (const [role, signal] of [
  ["store", "SIGKILL"],
  ["executor", "SIGKILL"],
  ["store", "SIGSTOP"],
] as const) {
  test(`posts run once and a watch goes on when the client's own ${role} gets ${signal}`, async (t) => {
    const cluster = await Cluster.start(3, 2);
    const space = await cluster.space();
    await cluster.client(space).program("sample").call("nothing");
    const status = JSON.parse(await cluster.command("status", "--space", space, "--json"));
    const name = role === "store" ? status.leader : status.executor;
    const victim = cluster.nodes.find((node) => node.name === name) ?? cluster.nodes[3] ?? assert.fail();

    // A client starts at a random node, so clients are made until one starts at the victim.
    let connected = "";
    class Observed extends WebSocket {
      constructor(url: string) {
        super(url);
        connected = url.replace("ws", "http");
      }
    }
    const seen: { seq: number; count: number; double: number }[] = [];
    const client = await eventually("a client of the victim", async () => {
      const client = cluster.client(space, { WebSocket: Observed });
      seen.length = 0;
      client.watch({ ids: ["count", "@sample/double"] }, (state) => {
        const double = state.docs.get("@sample/double")?.value;
        seen.push({ seq: state.seq, count: state.get("count") ?? 0, double });
      });
      await eventually("the first state", () => seen.length > 0);
      return connected.startsWith(`${victim.url}/`) ? client : client.close();
    });
    t.after(async () => {
      client.close();
      await cluster.stop();
    });

    const sample = client.program<typeof Sample>("sample");
    const results: number[] = [];
    const post = async () => {
      while (results.length < 400) {
        if (results.push(await sample.call("add", { by: 2 })) === 100) process.kill(victim.pid, signal);
      }
    };
    await Promise.all(Array.from({ length: POSTERS }, post));

    assert.deepEqual(
      results.sort((a, b) => a - b),
      results.map((_, index) => 2 * (index + 1)),
    );
    assert.equal(await client.get("count"), results.at(-1));
    await eventually("the last state", () => seen.at(-1)?.count === results.at(-1));
    for (const [index, { seq, count, double }] of seen.entries()) {
      const before = seen[index - 1] ?? { seq: -1, count: 0 };
      assert.ok(seq > before.seq && count >= before.count && double === 2 * count, `state ${index}`);
    }
  });
}
