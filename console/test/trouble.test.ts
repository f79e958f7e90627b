import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Admin } from "tidewell/server";
import { Cluster, eventually } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";

const PROGRAM = `export default {
  on: {
    go(ctx, to) { if (to) ctx.send(to, null); },
    fail() { throw new Error("no"); },
    keep(ctx) { ctx.set("items/odd", {}); },
  },
  query: { broken() { throw new Error("<b>no such report</b>"); } },
  indexes: { byName: { prefix: "items/", key: (item) => item.name.toLowerCase() } },
};`;

async function start(t: { after(work: () => unknown): void }, ...spaces: string[]) {
  const cluster = await Cluster.start(3, 0);
  t.after(() => cluster.stop());
  const admin = new Admin({ url: cluster.nodes.map((node) => node.url), token: cluster.token });
  for (const space of spaces) await admin.deploy(space, "p", { source: PROGRAM, acceptFrom: ["*"] });
  return { cluster, admin };
}

test("it says later when the cluster was slow, on which node and why, and shows no traffic that it does not know", async (t) => {
  const { cluster } = await start(t, "a");
  const [own, stopped, lost] = cluster.nodes;
  assert.ok(own && stopped && lost);
  const client = cluster.client("a", { url: lost.url });
  await sleep(16_000);
  const began = Date.now();
  process.kill(stopped.pid, "SIGSTOP");
  await sleep(4000);
  process.kill(stopped.pid, "SIGCONT");
  for (const end = Date.now() + 11_000; Date.now() < end; await sleep(50))
    await client.program("p").call("go", null);
  client.close();

  const page = await (await browse(t))(`${own.url}/console#view=cluster&token=${cluster.token}`);
  const pause = region(page, "When it was slow")
    .getByRole("row")
    .filter({ hasText: `${stopped.name}causeIts process stood still` });
  await pause.first().waitFor();
  const headers = { authorization: `Bearer ${cluster.token}` };
  const { troubles } = await (
    await fetch(`${own.url}/v1/cluster/traffic?node=${stopped.name}`, { headers })
  ).json();
  const { from, to, worst } = troubles.find(
    (it: { kind: string; worst: number }) => it.kind === "pause" && it.worst >= 3000,
  );
  assert.ok(from <= began + 500 && began + 3500 <= to, `${from} ${began} ${to} ${worst}`);
  assert.match((await pause.first().textContent()) ?? "", /\d\d:\d\d:\d\d to \d\d:\d\d:\d\d$/);
  await sees(page, "Traffic", "Sum of all nodes", "These add up 3 nodes");
  await photograph(page, "slow");

  // All the requests were that node's.
  process.kill(lost.pid, "SIGKILL");
  await sees(page, "Traffic", /2 of 3/);
  const lines = page.getByRole("img", { name: "Requests per second" }).locator(".line:not(.partial)");
  assert.deepEqual(await lines.evaluateAll((all) => all.map((it) => it.getAttribute("d"))), ["", ""]);
  await photograph(page, "slow-without-a-node");

  await pause.first().getByRole("link", { name: stopped.name }).click();
  await sees(page, "Traffic", `These are of ${stopped.name} alone`, /1 of 1/);
});

test("it offers another node once its own has died, and a new sign-in for a token that is refused", async (t) => {
  const { cluster } = await start(t);
  const [own, other] = cluster.nodes;
  assert.ok(own && other);
  const page = await (await browse(t))(`${own.url}/console#view=cluster&token=${cluster.token}`);
  await sees(page, "Nodes and shards", "3 of 3");
  process.kill(own.pid, "SIGKILL");
  await sees(page, "Nodes and shards", /\(this node\)no answer/);
  const link = page.getByLabel("Connection").getByRole("link", { name: other.url });
  assert.equal(await link.getAttribute("href"), `${other.url}/console#view=cluster`);
  await photograph(page, "own-node-died");
  await link.click();
  for (const token of ["not-a-token", cluster.token]) {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    if (token !== cluster.token) await page.getByRole("button", { name: "Sign in again" }).click();
  }
  await sees(page, "Traffic", `from ${other.name}2 of 3`);
  assert.equal(await page.getByLabel("Connection").isVisible(), false);
});

test("a view that seldom asks notices its node's death too, and offers only nodes that run", async (t) => {
  const { cluster } = await start(t);
  const [own, dead, running] = cluster.nodes;
  assert.ok(own && dead && running);
  const page = await (await browse(t))(`${own.url}/console#view=ranking&token=${cluster.token}`);
  const known = () => page.evaluate(() => sessionStorage.getItem("tidewell-nodes") ?? "");
  await eventually("the nodes", async () => (await known()).includes(dead.url));
  // Ranking's own requests can then tell it nothing.
  await page.route(/v1\/usage/, () => {});
  process.kill(dead.pid, "SIGKILL");
  await eventually("the loss", async () => !(await known()).includes(dead.url));
  process.kill(own.pid, "SIGKILL");
  await page.getByLabel("Connection").getByRole("link").first().waitFor();
  assert.deepEqual(await page.getByLabel("Connection").getByRole("link").allTextContents(), [running.url]);
});

test("the space with the most failures comes first among a hundred, and errors and traces are a click away", async (t) => {
  const names = Array.from({ length: 104 }, (_, n) => `a-${n}`);
  const { cluster, admin } = await start(t, ...names, "worst", "z");
  const program = (space: string) => {
    const client = cluster.client(space);
    t.after(() => client.close());
    return client.program("p");
  };
  for (const space of [...names, "worst", "worst", "worst"])
    await assert.rejects(program(space).call("fail", null));
  await program("worst").call("keep", null);
  for (let n = 0; n < 5; n++) await assert.rejects(program("worst").query("broken", n));

  const open = await browse(t);
  const page = await open(`${cluster.nodes[0]?.url}/console#token=${cluster.token}`);
  const first = region(page, "Spaces").locator("tbody tr").first();
  await first
    .filter({ hasText: /^worst/ })
    .getByRole("link", { name: "5", exact: true })
    .click();
  await sees(page, "Errors of queries", "p/broken", "<b>no such report</b>");
  await photograph(page, "failed-query");
  assert.equal(
    (await cluster.command("logs", "--space", "worst")).match(/error p: .*no such report/g)?.length,
    1,
  );
  await page.getByRole("link", { name: "Failures" }).click();
  await sees(page, "Failures", /p\/byName.*items\/odd.*toLowerCase/);

  const { id } = await program("z").post("go", "worst/p/fail");
  const { hops } = await eventually("the chain", async () => {
    const trace = await admin.trace(id);
    return trace.hops[1]?.status === "failed" && trace;
  });
  assert.deepEqual(
    hops.map((hop) => `${hop.kind} ${hop.space}/${hop.to}`),
    ["post z/p/go", "send worst/p/fail"],
  );
  const causes = await open(
    `${cluster.nodes[1]?.url}/console#view=causes&space=z&event=${id}&token=${cluster.token}`,
  );
  await sees(causes, "What it led to", /post z\/p\/go.*done.*took.*send worst\/p\/fail.*handler_threw/);
  await photograph(causes, "trace");
  await causes.getByLabel("Event id").fill(hops[1]?.id ?? "");
  await causes.keyboard.press("Enter");
  await causes.waitForURL(/space=worst/);
  await sees(causes, "Causes", "failed", id);
});
