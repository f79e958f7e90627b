import assert from "node:assert/strict";
import { test } from "node:test";
import { Admin } from "../../sdk/src/server.js";
import { Cluster, eventually } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";

const TRACE = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
const source = `export default {
  on: {
    spin() { let sum = 0; for (let n = 0; n < 2e6; n++) sum += n; return sum; },
    pass(ctx, [to, ...rest]) { ctx.send(to, rest); },
    fail(ctx, what) { throw new Error("no " + what); },
  },
};`;
const MANY = `export default {
  derive: Object.fromEntries(Array.from({ length: 120 }, (_, n) => ["v" + (100 + n), (ctx) => ctx.get("in/" + (100 + n)) ?? 0])),
  on: { fill(ctx) { for (let n = 100; n < 310; n++) ctx.set("doc/" + n, n); } },
};`;

test("rankings, causes, pages and searches", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const url = cluster.nodes[0]?.url ?? "";
  const admin = new Admin({ url, token: cluster.token });
  for (const space of ["acme", "broken"])
    for (const name of ["flaky", "hungry"]) await admin.deploy(space, name, { source });
  const program = (space: string, name: string) => cluster.client(space).program(name);
  for (let n = 0; n < 10; n++) await program("acme", "hungry").call("spin", null);
  await program("acme", "hungry").call("pass", ["flaky/pass", "flaky/fail"], { traceparent: TRACE });
  for (let n = 100; n < 205; n++) await program("broken", "flaky").post("fail", `luck-${n}`);
  const { code } = await admin.deploy("wide", "p100", { source });
  await Promise.all(Array.from({ length: 204 }, (_, n) => admin.deploy("wide", `p${101 + n}`, { code })));
  await admin.deploy("wide", "many", { source: MANY });
  await program("wide", "many").call("fill", null);

  const open = await browse(t);
  const visit = async (view: string, space: string, title: string) => {
    const page = await open(`${url}/console#token=${cluster.token}&view=${view}&space=${space}`);
    const panel = region(page, title);
    const press = (name: string) => panel.getByRole("button", { name }).click();
    const search = async (text: string) => {
      await panel.getByRole("textbox", { name: /^Search|prefix/i }).fill(text);
      await page.keyboard.press("Enter");
    };
    const lists = (selector: string, expected: string) =>
      eventually(expected, async () => (await panel.locator(selector).allTextContents()).join() === expected);
    return { page, panel, press, search, lists };
  };

  await t.test("a failure leads to the chain of its causes", async () => {
    const { page, panel } = await visit("failures", "acme", "Failures");
    await sees(page, "Failures", "Caused by", "Began with", TRACE);
    await photograph(page, "failure-with-cause");
    await panel.getByRole("link").first().click();
    await sees(page, "Causes", "the one below it", TRACE);
    assert.equal(await region(page, "Causes").locator("article").count(), 2);
    await photograph(page, "causes");
  });

  await t.test("failures are paged, and a search reaches beyond the page", async () => {
    const { page, press, search, lists } = await visit("failures", "broken", "Failures");
    await press("Next");
    await sees(page, "Failures", "Page 2", "luck-200", "luck-204");
    await photograph(page, "failures-page-2");
    await press("Previous");
    await sees(page, "Failures", "Page 1", "luck-199");
    await search("LUCK-203");
    await lists(".payload code", '"luck-203"');
    await search("<b>");
    await sees(page, "Failures", "No match.");
  });

  await t.test("so are programs, the graph and documents", async () => {
    const programs = await visit("programs", "wide", "Programs");
    await programs.press("Next");
    await programs.lists("td b", "p299,p300,p301,p302,p303,p304");
    await programs.search("p304");
    await programs.lists("td b", "p304");

    const graph = await visit("programs", "wide", "Dependency graph");
    await graph.press("Next");
    await graph.lists(".derived title", Array.from({ length: 20 }, (_, n) => `@many/v${200 + n}`).join());
    await graph.search("in/217");
    await graph.lists("g title", "@many/v217,in/217");

    const documents = await visit("documents", "wide", "Documents");
    await documents.search("doc/");
    await sees(documents.page, "Documents", "Showing 200 of 210");
    await documents.press("Next");
    await sees(documents.page, "Documents", "Showing 10 of 210", "doc/300");
  });

  await t.test("spaces and programs are ranked by CPU time or by failures", async () => {
    await eventually("the usage", async () => {
      const runs = [];
      for await (const line of admin.usage({ by: "space" })) runs.push(line.runs);
      return runs.join() === "13,105,1";
    });
    const spaces = await visit("ranking", "", "Ranking");
    await spaces.lists("tr:first-child a", "acme");
    await spaces.panel.getByLabel("Rank").selectOption("Most failures");
    await spaces.lists("td a", "broken,acme,wide");
    await photograph(spaces.page, "ranking");

    const programs = await visit("usage", "acme", "Usage");
    await programs.lists("td b", "hungry,flaky");
    await programs.panel.getByLabel("Period").selectOption("Last 35 days");
    await programs.panel.getByLabel("Rank").selectOption("Most failures");
    await programs.lists("td b", "flaky,hungry");
    await photograph(programs.page, "usage");
    await programs.search("hun");
    await programs.lists("td b", "hungry");
  });
});
