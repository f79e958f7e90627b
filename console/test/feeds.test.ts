import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";

test("it lists the feeds, and shows the changes of one as they come", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const [acme, other] = [cluster.client("t-acme"), cluster.client("other")];
  await acme.put("earlier", 1);
  const page = await (await browse(t))(`${cluster.nodes[0]?.url}/console#token=${cluster.token}`);
  await page.getByRole("link", { name: "Feeds" }).click();
  await sees(page, "Feeds", "No feeds");
  await cluster.command("feeds", "add", "warehouse", "--prefix", "t-", "--keep", "7d");
  await sees(page, "Feeds", "t-*", "7 d");

  await page.getByRole("link", { name: "warehouse" }).click();
  const title = "Changes of warehouse";
  await sees(page, title, "Nothing has changed");
  await other.put("hidden", 1);
  await acme.put("<b>id</b>", { text: "<img src=x>", n: 2n ** 64n + 1n });
  await acme.commit({ delete: ["earlier"] });
  await sees(
    page,
    title,
    "<b>id</b>",
    '{"text":"<img src=x>","n":18446744073709551617}',
    "deleted",
    "@admin",
  );
  await cluster.command("spaces", "delete", "t-acme", "--yes");
  await sees(page, title, "reset");
  const documents = await region(page, title).locator("td:nth-child(3)").allTextContents();
  assert.deepEqual(documents, ["reset", "earlier", "<b>id</b>"]);
  await photograph(page, "feeds");

  const full = cluster.client("t-full");
  await full.commit({ set: Object.fromEntries(Array.from({ length: 80 }, (_, n) => [`n/${n}`, n])) });
  await sees(page, title, "Only the newest 50");
  await full.put("years", { 2024: 10, byId: { 17: "ada" } });
  await sees(page, title, '{"2024":10,"byId":{"17":"ada"}}');

  const busy = cluster.client("t-busy");
  await Promise.all(Array.from({ length: 20 }, (_, n) => busy.put(`large/${n}`, "x".repeat(200_000))));
  await sees(page, title, "This is a sample");
  await cluster.command("feeds", "remove", "warehouse");
  await sees(page, title, "there is no feed");
  await sees(page, "Feeds", "No feeds");
});
