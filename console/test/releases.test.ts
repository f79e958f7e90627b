import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin } from "tidewell/server";
import { Cluster, eventually } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";

const programs = (more: string) => ({
  p: {
    source: `import { program } from "tidewell";
export default program({ on: { go() {}, fail() { throw new Error("no"); } }, ${more} });`,
  },
});

test("it follows a rollout, with each release's spaces and failures, and names a space that refuses", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const admin = new Admin({ url: cluster.nodes.map((node) => node.url), token: cluster.token });
  const page = await (await browse(t))(`${cluster.nodes[0]?.url}/console#token=${cluster.token}`);
  await page.getByRole("link", { name: "Releases" }).click();
  await sees(page, "Prefixes", "No prefix has a release");

  await admin.release("t-", programs(""));
  for (const space of ["t-a", "t-b", "t-c"]) await cluster.client(space).program("p").call("go", null);
  await admin.deploy("t-c", "p", { can: [] });
  await region(page, "Prefixes").getByRole("link", { name: "t-" }).click();
  const rows = region(page, "Releases of t-").locator("table").first().locator("tbody tr");
  const shown = async () =>
    (
      await rows.evaluateAll((all) =>
        all.map((it) => [...it.children].slice(0, 4).map((cell) => cell.textContent)),
      )
    ).join(" ");
  await eventually("the first release", async () => (await shown()) === "1,100%,3,0");

  await admin.release("t-", programs('onChange: { "x/": () => {} }'));
  await eventually("the second", async () => (await shown()) === "2,100%,2,0 1,,1,0");
  await assert.rejects(cluster.client("t-a").program("p").call("fail", null));
  await eventually("its failure", async () => (await shown()) === "2,100%,2,1 1,,1,0");
  await sees(page, "Releases of t-", "t-c", "lacks the right");
  await sees(page, "Prefixes", "2 (100%)");
  await photograph(page, "releases");
  await region(page, "Releases of t-").getByRole("link", { name: "t-c" }).click();
  await page.waitForURL(/view=programs&space=t-c/);

  await page.goBack();
  await admin.rollback("t-", 1);
  await eventually("the rollback", async () => (await shown()) === "2,,0,1 1,100%,3,0");
  await admin.removeProgram("t-b", "p");
  await sees(page, "Releases of t-", "2, and 1 patched", "t-b");
  await cluster.client("outside").put("a", 1);
  await rows.first().getByRole("link", { name: "1" }).click();
  await sees(page, "Spaces", "t-a");
  assert.equal(await page.getByLabel("Name prefix").inputValue(), "t-");
  assert.equal(await region(page, "Spaces").getByText("outside").count(), 0);
  await region(page, "Spaces").locator("tbody tr").first().getByRole("link", { name: "1" }).click();
  await page.waitForURL(/view=failures&space=t-a/);

  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, "History", "has joined");
});
