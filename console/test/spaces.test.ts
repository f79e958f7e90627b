import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cluster, eventually, scratchFolder } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";

const PROGRAM = `import { program } from "tidewell";
export default program({ on: { write(ctx, n) { ctx.set("n", n); }, fail() { throw new Error("no"); } } });`;

test("it opens on the spaces, failing and busy ones first, and no row moves under the pointer", async (t) => {
  const cluster = await Cluster.start(1, 1);
  const source = join(scratchFolder(), "p.ts");
  writeFileSync(source, PROGRAM);
  for (const space of ["a-idle", "b-busy", "c-failing"])
    await cluster.command("deploy", "--space", space, source);
  const program = (space: string) => cluster.client(space).program("p");
  await assert.rejects(program("c-failing").call("fail", null));
  let isOver = false;
  const writing = (async (busy) => {
    for (let n = 0; !isOver; n++) await busy.call("write", n);
  })(program("b-busy"));
  t.after(async () => {
    isOver = true;
    await writing;
    await cluster.stop();
  });

  const page = await (await browse(t))(`${cluster.nodes[0]?.url}/console#token=${cluster.token}`);
  const list = region(page, "Spaces");
  const names = async () => (await list.locator("td:first-child a").allTextContents()).join();
  await eventually("the order", async () => (await names()) === "c-failing,b-busy,a-idle");
  await photograph(page, "spaces");

  await list.getByRole("link", { name: "b-busy" }).hover();
  await assert.rejects(program("a-idle").call("fail", null));
  await page.waitForRequest(/order=attention/);
  await page.waitForRequest(/order=attention/);
  await sees(page, "Spaces", "Paused");
  assert.equal(await names(), "c-failing,b-busy,a-idle");
  await page.getByLabel("Name prefix").hover();
  await eventually("the new order", async () => (await names()) === "a-idle,c-failing,b-busy");

  await page.getByLabel("Name prefix").fill("c-");
  await page.keyboard.press("Enter");
  await eventually("the prefix", async () => (await names()) === "c-failing");
  await list.getByRole("link", { name: "1", exact: true }).click();
  await sees(page, "Failures", "p/fail");
});
