// The keyboard keeps its place while a view is redrawn.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import type { Locator } from "playwright-core";
import { Cluster, ROOT } from "../../sdk/test/support.js";
import { browse, region, sees } from "./browser.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

const visit = async (t: TestContext, view: string, space: string) =>
  (await browse(t))(
    `${cluster.nodes[0]?.url}/console#${new URLSearchParams({ view, space, token: cluster.token })}`,
  );
const hasFocus = (element: Locator) => element.evaluate((it) => it === document.activeElement);
const long = (word: string) => `${word} `.repeat(100);

test("a document keeps the focus while it and others change, and leaves it to no other", async (t) => {
  const client = cluster.client("focus");
  await client.commit({ set: { b: long("old"), c: long("other") } });
  const page = await visit(t, "documents", "focus");
  const row = page.getByRole("row").filter({ has: page.getByText("b", { exact: true }) });
  await row.locator("summary").press("Enter");

  await client.put("a", long("first"));
  await sees(page, "Documents", "Showing 3 of 3");
  assert.ok(await hasFocus(row.locator("summary")), "after another's change");
  await client.put("b", long("fresh"));
  await sees(page, "Documents", "fresh");
  assert.ok(await hasFocus(row.locator("details[open] summary")), "after its own change");

  await client.commit({ delete: ["b"] });
  await sees(page, "Documents", "Showing 2 of 2");
  assert.equal(await region(page, "Documents").locator(":focus").count(), 0);
  await page.getByLabel("Prefix").focus();
  await client.put("d", 1);
  await sees(page, "Documents", "Showing 3 of 3");
  assert.ok(await hasFocus(page.getByLabel("Prefix")));
});

test("a polled view keeps the focus, and how far its table is scrolled", async (t) => {
  const config = JSON.stringify({ text: long("setting") });
  const deploy = (file: string) =>
    cluster.command("deploy", "--space", "polled", join(ROOT, file), "--config", config);
  await deploy("sdk/test/sample.ts");
  const page = await visit(t, "programs", "polled");
  await page.setViewportSize({ width: 320, height: 800 });
  const summary = page
    .getByRole("row")
    .filter({ hasText: /^sample/ })
    .locator("summary");
  const table = region(page, "Programs").locator(".scroll");
  await summary.focus();
  await table.evaluate((it) => it.scrollTo(20, 0));

  await deploy("examples/counter.ts");
  await sees(page, "Programs", "counter");
  assert.deepEqual([await hasFocus(summary), await table.evaluate((it) => it.scrollLeft)], [true, 20]);
});
