import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { Client } from "tidewell";
import { pretendNode } from "../../sdk/test/pretend.js";
import { BINARY, ENV, eventually, ROOT, reservePorts, Service } from "../../sdk/test/support.js";
import { browse, photograph, region, sees, servePage } from "./browser.js";

const press = (page: Page, name: string) => page.getByRole("button", { name }).first().click();

async function startDemo(t: TestContext) {
  const env = { ...ENV, EXAMPLES_PORT: String(await reservePorts()) };
  const examples = new Service(join(ROOT, "examples/run"), ["--stay", BINARY], ROOT, env);
  t.after(() => examples.stop());
  const [, demoUrl = "", consoleUrl = ""] = await eventually(
    "the URLs",
    () =>
      /Demo: +(\S+)\nConsole: (\S+)\n/.exec(examples.output) ??
      assert.ok(examples.isRunning, examples.output),
  );
  return { examples, demoUrl, consoleUrl };
}

test("two tabs of the demo see each other, and its approval flow goes on without them", async (t) => {
  const { examples, demoUrl, consoleUrl } = await startDemo(t);
  const open = await browse(t);
  const [first, second] = [await open(demoUrl), await open(demoUrl)];

  await sees(second, "Counter", "5 odd");
  await press(first, "+1");
  await sees(second, "Counter", "6 even");

  await second.getByLabel("Message").fill("<b>Hello</b>");
  await press(second, "Send");
  await sees(first, "Inbox", "<b>Hello</b> from visitor");
  const unread = await region(first, "Inbox").getByRole("button", { name: "Mark read" }).count();
  await sees(first, "Inbox", `${unread} unread`);
  await press(first, "Mark read");
  await sees(second, "Inbox", `${unread - 1} unread`);

  await first.getByLabel("Purpose").fill("a lamp");
  await press(first, "Submit");
  await sees(second, "Expenses", "100 for a lamp", "1 waiting");
  await Promise.all([first.close(), second.close()]);

  // Only the manager's space is asked, so nothing wakes the one that holds the timer.
  const { origin, hash } = new URL(consoleUrl);
  const manager = new Client({
    url: origin,
    space: "manager",
    token: new URLSearchParams(hash).get("token") ?? "",
  });
  async function countReminders() {
    let reminders = 0;
    for await (const { value } of manager.list("inbox/"))
      reminders += Number(/^Reminder.*lamp/.test(value.text));
    return reminders;
  }
  const whenClosed = await countReminders();
  await eventually("a reminder", async () => (await countReminders()) > whenClosed);

  const back = await open(demoUrl);
  await sees(back, "Inbox", "Reminder: 100 for a lamp");
  await sees(back, "Expenses", new RegExp(`a lamp reminded [${whenClosed + 1}-3]×`));
  await photograph(back, "demo");
  await press(back, "Approve");
  await sees(back, "Expenses", /a lamp reminded .×paid/, "0 waiting");
  await sees(back, "Budget", "650");

  const operator = await open(consoleUrl);
  await operator.getByRole("link", { name: "Cluster" }).click();
  await sees(operator, "Nodes and shards", "3 of 3");
  await examples.stop();
  await eventually("the page's server to end", () => fetch(demoUrl).then(() => false, Boolean));
});

test("the demo pays the expense that was pointed at, and is not live while its node is silent", async (t) => {
  const [{ demoUrl }, open] = [await startDemo(t), await browse(t)];
  const [page, other] = [await open(demoUrl), await open(demoUrl)];
  const submit = async (purpose: string) => {
    await other.getByLabel("Purpose").fill(purpose);
    await press(other, "Submit");
  };
  await submit("a chair");
  await page.getByRole("button", { name: "Approve" }).hover();
  await submit("a yacht");
  await sees(page, "Expenses", "2 waiting");
  await page.mouse.down();
  await page.mouse.up();
  await sees(page, "Expenses", "1 waiting");
  await page.mouse.move(0, 0);
  const expense = (hasText: string) => region(page, "Expenses").getByRole("listitem").filter({ hasText });
  await expense("a yacht").getByText("waiting").waitFor();
  await expense("a chair").getByText("paid").waitFor();

  const status = (text: string) => page.locator("#status").getByText(text).waitFor();
  await status("live");
  await page.route("**/v1/spaces/**", () => {});
  await status("connecting");
  await page.unrouteAll();
  await status("live");
});

test("a paused list catches up once the pointer has left, even if no event tells of that", async (t) => {
  const { url } = await pretendNode(t, (_, response) => servePage(response, "examples/demo/lists.ts"));
  const page = await (await browse(t))(url);
  await page.evaluate(`
    addEventListener("mouseleave", (event) => event.stopPropagation(), true);
    const list = document.body.appendChild(document.createElement("ul"));
    const row = (id) => [id, Object.assign(document.createElement("li"), { textContent: id })];
    globalThis.show = (...ids) => loaded.showRows(list, new Map(ids.map(row)));
    show("first")`);
  await page.getByText("first").hover();
  await page.evaluate(`show("second", "first")`);
  assert.equal(await page.getByText("second").count(), 0);
  await page.mouse.move(0, 300);
  await page.getByText("second").waitFor();
});
