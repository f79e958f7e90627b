import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin } from "tidewell/server";
import { Cluster } from "./support.js";

test("each call has its own traceparent, over HTTP and over a shared link", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const admin = new Admin({ url: cluster.nodes.map((node) => node.url), token: cluster.token });
  const source = "export default { on: { go: (ctx) => ctx.event.cause.traceparent } }";
  await admin.deploy("a", "p", { source });
  await admin.deploy("a", "p", { source: "export default {}" });
  await admin.deploy("a", "p", { code: "previous" });

  const program = cluster.client("a").program("p");
  const seen = (traceparent: string) => program.call("go", null, { traceparent });
  const traces = Array.from({ length: 20 }, (_, n) => `00-${`${10 + n}`.repeat(16)}-00f067aa0ba902b7-01`);
  assert.deepEqual(await Promise.all(traces.map(seen)), traces);
  for (const invalid of ["", "00-1", "a\nb", "é"]) assert.equal(await seen(invalid), null);
});
