import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { Client } from "tidewell";
import type Tracker from "../../examples/tracker.js";
import {
  BINARY,
  ENV,
  eventually,
  type Node,
  PATIENCE_MS,
  ROOT,
  reservePorts,
  Service,
  scratchFolder,
} from "../../sdk/test/support.js";
import { browse, photograph, sees } from "./browser.js";

const press = (page: Page, name: string) => page.getByRole("button", { name }).first().click();

async function startDemo(t: TestContext) {
  const folder = scratchFolder();
  const env = { ...ENV, TMPDIR: folder, EXAMPLES_PORT: String(await reservePorts()) };
  const examples = new Service(join(ROOT, "examples/run"), ["--stay", BINARY], ROOT, env);
  t.after(() => examples.stop());
  const [, demoUrl = "", consoleUrl = ""] = await eventually(
    "the URLs",
    () =>
      /Demo: +(\S+)\nConsole: (\S+)\n/.exec(examples.output) ??
      assert.ok(examples.isRunning, examples.output),
  );
  const { url } = await (await fetch(`${demoUrl}session.json`)).json();
  const token = new URLSearchParams(new URL(consoleUrl).hash).get("token") ?? "";
  const client = new Client({ url, space: "team", token, timeoutMs: PATIENCE_MS });
  const ask = async (path: string) =>
    (await fetch(url[0] + path, { headers: { authorization: `Bearer ${token}` } })).json();
  const leaderPid = async (): Promise<number> => {
    const { nodes } = JSON.parse(
      readFileSync(join(folder, `${readdirSync(folder)[0]}/cluster.json`), "utf8"),
    );
    const { leader } = await ask("/v1/spaces/team");
    return nodes.find(({ name }: Node) => name === leader).pid;
  };
  return {
    examples,
    demoUrl,
    consoleUrl,
    leaderPid,
    tracker: client.program<typeof Tracker>("tracker"),
    client,
  };
}

const issue = (page: Page, hasText: string) => page.locator("li").filter({ hasText });

const lists = (page: Page, count: number) =>
  eventually(`${count} rows`, async () => (await page.locator("li").count()) === count);

async function add(page: Page, title: string) {
  await page.getByLabel("Title").fill(title);
  await page.getByLabel("Title").press("Enter");
}

test("two tabs of the demo see each other, and a snoozed issue wakes without them", async (t) => {
  const [{ examples, demoUrl, consoleUrl, client }, open] = [await startDemo(t), await browse(t)];
  const [first, second] = [await open(demoUrl), await open(demoUrl)];
  await lists(second, 10);
  await add(first, "<b>Zoë's</b> calendar");
  await sees(second, "Issues", "<b>Zoë's</b> calendar#25 · visitor", "open 25");
  await lists(second, 11);
  await issue(second, "passkey").getByRole("button", { name: "Vote" }).click();
  await issue(first, "passkey").getByRole("button", { name: "1 so far" }).waitFor();
  await photograph(first, "demo");

  await second.getByLabel("Search").pressSequentially("CALEN");
  await lists(second, 3);
  await issue(first, "meeting room").getByLabel("Done").click();
  await issue(second, "meeting room").getByRole("checkbox", { checked: true }).waitFor();
  await photograph(second, "demo-search");
  await second.getByLabel("Search").fill("zoë cal");
  await lists(second, 1);

  await issue(first, "passkey").getByRole("button", { name: "Snooze" }).click();
  await sees(second, "Issues", "snoozed 1", "done 1");
  await Promise.all([first.close(), second.close()]);
  await eventually("the issue to wake", async () => (await client.get("issues/23")).state === "open");

  const operator = await open(consoleUrl);
  await operator.getByRole("link", { name: "Cluster" }).click();
  await sees(operator, "Nodes and shards", "3 of 3");
  await examples.stop();
  await eventually("the page's server to end", () => fetch(demoUrl).then(() => false, Boolean));
});

test("a click hits the row that was pointed at, and the list catches up even if no event tells that the pointer has left", async (t) => {
  const [{ demoUrl, tracker, client }, open] = [await startDemo(t), await browse(t)];
  const page = await open(demoUrl);
  await page.evaluate(`for (const type of ["mouseleave", "mouseout", "pointerleave", "pointerout"])
    addEventListener(type, (event) => event.stopPropagation(), true)`);
  await issue(page, "#20 ·").getByLabel("Done").hover();
  await tracker.call("move", { id: "issues/22", state: "done" });
  for (const title of ["a yacht", "a chair"])
    await tracker.call("add", { id: `issues/${title.slice(2)}`, title });
  await tracker.call("vote", { id: "issues/20" });
  await issue(page, "#20 ·").getByRole("button", { name: "1 so far" }).waitFor();
  for (const _ of [1, 2]) {
    await page.mouse.down();
    await page.mouse.up();
    await sees(page, "Issues", "done 2");
  }
  await photograph(page, "demo-paused");
  await eventually("the click", async () => (await client.get("issues/20")).state === "done");
  await page.mouse.move(0, 0);
  await issue(page, "a yacht").waitFor();
  await lists(page, 10);
  assert.equal((await tracker.get("counts")).done, 2);
});

test("the demo keeps a title that is refused, drops its alarm for one that arrives late, and is not live while its nodes are silent", async (t) => {
  const [{ demoUrl, client }, open] = [await startDemo(t), await browse(t)];
  const [page, long] = [await open(demoUrl), "A long story. ".repeat(10).trim()];
  const status = (text: string) => page.getByRole("status").getByText(text).waitFor();
  await status("live");
  await add(page, long);
  await page.getByText("title too long").waitFor();
  assert.equal(await page.getByLabel("Title").inputValue(), long);
  await lists(page, 10);

  await page.route("**/v1/spaces/**", () => {});
  await add(page, "From the tunnel");
  await sees(page, "Issues", "From the tunnelsaving", "open 25");
  await status("connecting");
  await page.getByText("No answer came").waitFor();
  await photograph(page, "demo-offline");
  await page.unrouteAll();
  await page.getByText("No answer came").waitFor({ state: "detached" });
  assert.equal(await page.getByLabel("Title").inputValue(), "");
  await add(page, "From the station");
  await sees(page, "Issues", "From the tunnel#", "From the station#", "open 26");
  await status("live");
  assert.equal(await client.get("last-issue"), 26);
});

test("the demo warns before a reload only while an edit is waiting", async (t) => {
  const [{ demoUrl, client }, open] = [await startDemo(t), await browse(t)];
  const [page, dialogs] = [await open(demoUrl), [] as string[]];
  page.on("dialog", (dialog) => dialog.dismiss().then(() => dialogs.push(dialog.type())));
  await lists(page, 10);
  await page.route("**/v1/spaces/**", () => {});
  await page.getByLabel("Title").click();
  await add(page, "From the tunnel");
  await sees(page, "Issues", "From the tunnelsaving");
  await page.evaluate("location.reload()");
  await eventually("the warning", () => dialogs.length > 0);

  await page.unrouteAll();
  await sees(page, "Issues", "From the tunnel#");
  await page.reload();
  await sees(page, "Issues", "From the tunnel#");
  assert.deepEqual([dialogs, await client.get("last-issue")], [["beforeunload"], 25]);
});

test("the search finds an old issue behind many with one of its words, and says when it shows only some", async (t) => {
  const [{ demoUrl, client }, open] = [await startDemo(t), await browse(t)];
  const made = (number: number) => ({
    number,
    title: number > 100 ? "Quarterly" : "Quarterly skips",
    author: "ada",
    state: "open",
    votes: 0,
  });
  await client.commit({
    set: Object.fromEntries(Array.from({ length: 1100 }, (_, n) => [`issues/q${n}`, made(100 + n)])),
  });
  const page = await open(demoUrl);
  await page.getByLabel("Search").fill("quarterly");
  await sees(page, "Issues", "#1199", "More issues match");
  await page.getByLabel("Search").fill("quarterly skips");
  await sees(page, "Issues", "Quarterly skips#100");
  assert.equal(await page.getByText("More issues match").count(), 0);
});

test("while a search loads, it says so, and edits and additions keep their order", async (t) => {
  const [{ demoUrl, client, tracker }, open] = [await startDemo(t), await browse(t)];
  const page = await open("about:blank");
  let [isLosing, delayMs] = [false, 1500];
  await page.routeWebSocket(/connect/, (socket) => {
    const node = socket.connectToServer();
    socket.onMessage((text) => isLosing || node.send(text));
  });
  // Each post would overtake those before it.
  await page.route("**/streams/**", (route) => {
    delayMs -= 300;
    return sleep(Math.max(delayMs, 0)).then(() => route.continue());
  });
  await page.goto(demoUrl);
  await page.getByLabel("Search").fill("passk");
  await lists(page, 1);
  isLosing = true;
  await page.getByLabel("Search").fill("passkey");
  await sees(page, "Issues", "passkey", "Loading…");
  await sleep(200);
  await issue(page, "passkey").getByRole("button", { name: "Snooze" }).click();
  await issue(page, "passkey").getByLabel("Done").click();
  for (const title of ["first", "second"]) await add(page, title);
  await eventually("both additions", async () => (await client.get("last-issue")) === 26);
  const newest = await tracker.query("list", { state: "open", page: { limit: 2 } });
  assert.deepEqual(
    [(await client.get("issues/23")).state, ...newest.map(({ title }) => title)],
    ["done", "second", "first"],
  );
});

for (const way of ["a WebSocket", "HTTP"]) {
  test(`no row flickers, is missing or is doubled while others write and the leader is killed, over ${way}`, async (t) => {
    const [{ demoUrl, tracker, leaderPid }, open] = [await startDemo(t), await browse(t)];
    const page = await open("about:blank");
    if (way === "HTTP") await page.addInitScript("delete globalThis.WebSocket");
    await page.goto(demoUrl);
    for (const count of [10, 20]) await lists(page, count).then(() => press(page, "Show more"));
    await lists(page, 24);
    // Notes each state of the document, with what the user had done by then.
    await page.evaluate(`
      const done = { votes: 0, added: 0, closed: [] };
      const titleOf = (row) => row.querySelector("h2").textContent;
      globalThis.states = [];
      addEventListener("submit", () => setTimeout(() => done.added++), true);
      addEventListener("click", ({ target }) => {
        if (target.matches(".votes")) done.votes++;
        if (target.matches("li input")) done.closed.push(titleOf(target.closest("li")));
      }, true);
      const note = () => {
        const rows = [...document.querySelectorAll("li")].map((row) => [titleOf(row), +row.querySelector(".votes").textContent]);
        states.push({ rows, ...structuredClone(done) });
      };
      note();
      new MutationObserver(note).observe(document.querySelector("ul"), { subtree: true, childList: true, characterData: true })`);

    let [isOver, others] = [false, 0];
    const writing = (async () => {
      for (; !isOver; await sleep(100)) {
        await tracker.call("add", { id: `issues/other-${++others}`, title: `other ${others}` });
        await tracker.call("vote", { id: `issues/${13 + (others % 12)}` });
      }
    })();
    t.after(() => {
      isOver = true;
    });
    const rounds = 10;
    for (let round = 1; round <= rounds; round++) {
      if (round === 4) process.kill(await leaderPid(), "SIGKILL");
      for (const _ of [1, 2]) await issue(page, "#12 ·").locator(".votes").dispatchEvent("click");
      await add(page, `own ${round}`);
      await issue(page, `#${round} ·`).getByLabel("Done").dispatchEvent("click");
      // The rounds just after the kill do not wait for the cluster.
      const before = others;
      if (round < 4 || round > 6) await eventually("others' writes", () => others > before + 2);
    }
    isOver = true;
    await writing;

    type State = { rows: [string, number][]; votes: number; added: number; closed: string[] };
    await eventually("the page to show what is stored", async () => {
      const stored = await tracker.query("list", { state: "open", page: { limit: 10_000 } });
      const { rows } = await page.evaluate<State>("states.at(-1)");
      return (
        rows.length === 24 + others && `${rows}` === `${stored.map(({ title, votes }) => [title, votes])}`
      );
    });
    const [states, gone] = [await page.evaluate<State[]>("states"), new Set<string>()];
    let before = new Map<string, number>();
    for (const { rows, votes, added, closed } of states) {
      const now = new Map(rows);
      assert.equal(now.size, rows.length, "a row is doubled");
      assert.equal(now.get("Archive projects that have been idle for a year"), votes);
      for (let own = 1; own <= added; own++) assert.ok(now.has(`own ${own}`), `own ${own} is missing`);
      const ofOthers = rows.filter(([title]) => title.startsWith("other ")).length;
      for (let nth = 1; nth <= ofOthers; nth++) assert.ok(now.has(`other ${nth}`), `other ${nth} is missing`);
      for (const [title, votes] of before) {
        if (!closed.includes(title)) assert.ok((now.get(title) ?? -1) >= votes, `${title} went back`);
        else if (!now.has(title)) gone.add(title);
      }
      for (const title of gone) assert.ok(!now.has(title), `${title} came back`);
      before = now;
    }
    assert.deepEqual([gone.size, states.at(-1)?.votes], [rounds, 2 * rounds]);
  });
}
