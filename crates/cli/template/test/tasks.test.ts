// Runs the programs of tidewell.json on a cluster of its own. `cluster.advance(ms)` moves its time on.
import assert from "node:assert/strict";
import { test } from "node:test";
import { testCluster } from "tidewell/test";
import type Tasks from "../programs/tasks.js";

test("a task is open until it is done", async (t) => {
  const cluster = await testCluster();
  t.after(() => cluster.close());
  const client = cluster.client("team", "ada");
  const tasks = client.program<typeof Tasks>("tasks");

  const id = await tasks.call("add", { title: "Water the plants" });
  assert.equal((await client.get(id)).addedBy, "ada");
  assert.equal(await tasks.get("open"), 1);

  await tasks.call("setDone", { id, done: true });
  assert.equal(await tasks.get("open"), 0);
});
