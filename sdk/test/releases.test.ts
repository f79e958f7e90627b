import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin } from "tidewell/server";
import { Cluster, eventually } from "./support.js";

const source = (version: number) => `import { program } from "tidewell";
export default program({ on: {
  version: () => ${version},
  only${version}(ctx) { ctx.send("p/only${version}", null, { delayMs: 3600000 }); },
} });`;

test("an admin releases, tries, rolls back and ends, and deploys several programs in one commit", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const admin = new Admin({ url: cluster.nodes.map((node) => node.url), token: cluster.token });
  const programs = (version: number) => ({ p: { source: source(version) }, q: { sourceOf: "p" } });
  const call = (space: string, stream: string) => cluster.client(space).program("p").call(stream, null);
  const reaches = (version: number) =>
    eventually(`release ${version}`, async () => (await call("t-1", "version")) === version);

  assert.deepEqual(await admin.release("t-", programs(1)), { prefix: "t-", release: 1, percent: 100 });
  await call("t-1", "only1");
  const stranded = [{ space: "t-1", kind: "timer", program: "p", stream: "only1", count: 1 }];
  const preview = await admin.previewRelease("t-", programs(2));
  assert.deepEqual(preview, { spaces: 1, picked: 1, stranded, refusals: [], partial: [] });
  await admin.release("t-", programs(2), { percent: 0.5 });
  await admin.setPrefixSecret("t-", "key", "hunter2");
  const inForce = [
    { release: 2, percent: 0.5 },
    { release: 1, percent: 99.5 },
  ];
  assert.deepEqual(await admin.prefixes(), [{ prefix: "t-", inForce, secrets: ["key"] }]);
  await admin.release("t-", programs(2));
  await reaches(2);
  assert.deepEqual((await admin.previewRelease("t-", 1)).stranded, []);
  await admin.rollback("t-", 1);
  await reaches(1);
  await admin.deletePrefixSecret("t-", "key");
  await admin.endReleases("t-");
  const { releases, secrets } = await admin.releases("t-");
  assert.deepEqual(
    [releases.map((it) => `${it.release} ${it.percent} ${it.spaces}`), secrets],
    [["2 0 0", "1 0 1"], []],
  );

  await assert.rejects(admin.deployAll("one", { ...programs(3), z: { source: "{" } }), {
    code: "compile_error",
  });
  const { seq } = await admin.deployAll("one", programs(3));
  await assert.rejects(admin.deployAll("one", { p: { source: source(4), ifVersion: seq + 1 } }), {
    status: 412,
  });
  assert.equal(await call("one", "version"), 3);
});
