import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { Admin } from "tidewell/server";
import { Cluster, eventually } from "../../sdk/test/support.js";
import { browse, region, sees } from "./browser.js";

const source = `export default { on: { go(ctx) { if (!ctx.get("mended")) throw new Error("no"); } } };`;

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start(1, 0);
});
after(() => cluster.stop());

async function withFailures(t: TestContext, space: string, counts: Record<string, number>) {
  const url = cluster.nodes[0]?.url ?? "";
  const [admin, client] = [new Admin({ url, token: cluster.token }), cluster.client(space)];
  t.after(() => client.close());
  for (const [name, count] of Object.entries(counts)) {
    await admin.deploy(space, name, { source });
    for (let left = count; left > 0; left -= 1000) {
      const events = Array(Math.min(left, 1000)).fill(client.program(name).event("go", { 2024: name }));
      const posted = await client.postAll(events);
      await assert.rejects(async () => posted.at(-1)?.result());
    }
  }
  const headers = { authorization: `Bearer ${cluster.token}` };
  const listed = async () =>
    (await (await fetch(`${url}/v1/spaces/${space}/failures?limit=1000`, { headers })).json()).failures
      .length;
  const page = await (await browse(t))(`${url}/console#view=failures&space=${space}&token=${cluster.token}`);
  await sees(page, "Failures", "handler_threw");
  const questions: string[] = [];
  page.on("dialog", (dialog) => {
    questions.push(dialog.message());
    void dialog.accept();
  });
  return { page, client, listed, questions };
}

test("dismissing all takes only what the search finds, and says how many that is", async (t) => {
  const { page, listed, questions } = await withFailures(t, "searched", { pay: 300, mail: 20 });
  await page.getByLabel("Search failures").fill('"2024":"mail"');
  await page.keyboard.press("Enter");
  await sees(page, "Failures", "mail/go");
  await page.getByRole("button", { name: "Dismiss all" }).click();
  await sees(page, "Failures", "Dismissed: 20.", "No match");
  assert.match(questions.join(), /^Dismiss 20 failures that the search/);
  assert.equal(await listed(), 300);
});

test("the filters narrow the list as they do the buttons", async (t) => {
  const { page, listed, questions } = await withFailures(t, "filtered", { pay: 150, mail: 20 });
  await page.getByLabel("Only this program").fill("mail");
  await sees(page, "Failures", "mail/go");
  assert.equal(await region(page, "Failures").locator("article").count(), 20);
  await page.getByRole("button", { name: "Dismiss all" }).click();
  await sees(page, "Failures", "Dismissed: 20.");
  assert.match(questions.join(), /^Dismiss 20 failures of the program mail/);
  assert.equal(await listed(), 150);
});

test("retrying all goes on in another view", async (t) => {
  const { page, client, listed } = await withFailures(t, "left", { pay: 2500 });
  await client.put("mended", true);
  const hasLeft = page.waitForURL(/view=logs/);
  await page.route(/failures\/retry\?.*after=\d/, (route) => hasLeft.then(() => route.continue()));
  await page.getByRole("button", { name: "Retry all" }).click();
  await sees(page, "Failures", "Working…");
  await page.getByRole("link", { name: "Logs" }).click();
  await eventually("the last retry", async () => (await listed()) === 0);
});
