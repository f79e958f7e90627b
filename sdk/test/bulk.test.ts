import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Context, program, RequestError } from "tidewell";
import { Admin } from "tidewell/server";
import { WebSocket } from "ws";
import { Cluster } from "./support.js";

const SOURCE = `import { program } from "tidewell";
export default program({ on: {
  add(ctx, by) { ctx.set("sum", (ctx.get("sum") ?? 0) + by); return ctx.get("sum"); },
  go(ctx) { if (!ctx.get("mended")) throw new Error("not yet"); return "gone"; },
} });`;
const typed = program({ on: { add: (_: Context, by: number) => by, go: () => "gone" } });

test("events are posted in bulk, and their failures are retried in bulk", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const access = { url: cluster.nodes.map((node) => node.url), token: cluster.token };
  const admin = new Admin(access);
  await admin.deploy("a", "p", { source: SOURCE });

  // The first answer is lost.
  let losses = 1;
  const lossy: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (`${url}`.endsWith("/events") && losses-- > 0) throw new TypeError("fetch failed");
    return response;
  };
  const client = new Client({ ...access, space: "a", fetch: lossy });
  const p = client.program<typeof typed>("p");
  const [one, three, going] = await client.postAll([
    p.event("add", 1),
    p.event("add", 2, { key: "two" }),
    p.event("go"),
  ]);
  const sums: number[] = [await one.result(), await three.result()];
  assert.deepEqual([sums, losses, three.seq - one.seq], [[1, 3], -1, 1]);
  await assert.rejects(going.result() satisfies Promise<string>, /not yet/);
  assert.equal((await p.post("add", 2, { key: "two" })).id, three.id);
  // @ts-expect-error: the payload is a number
  p.event("add", "1");

  const refused = client.postAll([p.event("add", 100), { program: "p", stream: "absent" }]);
  await assert.rejects(
    refused,
    (error) => error instanceof RequestError && /events\[1\]/.test(error.message),
  );

  let overSocket = 0;
  class Counting extends WebSocket {
    override send(text: string) {
      overSocket += text.split('/events"').length - 1;
      super.send(text);
    }
  }
  const sharing = new Client({ ...access, space: "a", WebSocket: Counting });
  t.after(() => sharing.close());
  const batches = await Promise.all(
    Array.from({ length: 30 }, () => sharing.postAll(Array(10).fill(p.event("go")))),
  );
  assert.ok(overSocket > 0);
  await Promise.allSettled(batches.flat().map((event) => event.result()));

  await client.put("mended", true);
  await assert.rejects(admin.dismissFailures("a", { program: "" }), TypeError);
  assert.deepEqual(await admin.dismissFailures("a", { program: "q" }), { done: 0, skipped: 0 });
  assert.deepEqual(await admin.retryFailures("a", { code: "handler_threw" }), { done: 301, skipped: 0 });
  assert.deepEqual([await going.result(), await client.get("sum")], ["gone", 3]);
});
