import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin, signToken } from "tidewell/server";
import { Cluster } from "./support.js";

const reader = (id: string) => `export default { on: { run: (ctx) => ctx.get("${id}") } };`;

test("a server confines a program, whose customer replaces its source and gains nothing", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const url = cluster.nodes.map((node) => node.url);
  const [admin, client] = [new Admin({ url, token: cluster.token }), cluster.client("a")];
  await client.commit({ set: { "issues/1": 1, "private/1": 2 } });
  await admin.deploy("a", "auto-7.main", {
    source: reader("issues/1"),
    can: ["read:issues/"],
    limits: { cpuMs: 500 },
  });
  const run = () => client.program("auto-7.main").call("run", null);
  assert.equal(await run(), 1);

  const signingKey = await cluster.command("token", "--signing-key");
  const token = await signToken({ signingKey, space: "a", user: "eve", can: ["deploy:auto-7."] });
  const customer = new Admin({ url, token });
  const { code } = await customer.deploy("a", "auto-7.main", { source: reader("private/1") });
  await assert.rejects(run(), { code: "forbidden", message: /`read:private\/1`/ });
  await assert.rejects(customer.deploy("a", "auto-7.main", { can: null }), { code: "forbidden" });

  await admin.deploy("a", "auto-7.main", { paused: true, can: undefined });
  await assert.rejects(run(), { code: "paused" });
  const { value: listed } = await admin.programs("a").next();
  assert.deepEqual(
    [listed.code, listed.can, listed.limits, listed.paused],
    [code, ["read:issues/"], { cpuMs: 500 }, true],
  );
  assert.equal((await admin.program("a", "auto-7.main")).source, reader("private/1"));
  await admin.removeProgram("a", "auto-7.main");
  await assert.rejects(admin.program("a", "auto-7.main"), { code: "not_found" });
});
