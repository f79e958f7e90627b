// The console shows nothing that is not so.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { Admin } from "../../sdk/src/server.js";
import { Cluster, eventually, ROOT } from "../../sdk/test/support.js";
import { browse, region, sees } from "./browser.js";

const cluster = await Cluster.start(1, 1);
const node = cluster.nodes[0]?.url ?? "";
after(() => cluster.stop());

const address = (view: string, space: string, token = cluster.token) =>
  `${node}/console#${new URLSearchParams({ view, space, token })}`;
const visit = async (t: TestContext, ...place: Parameters<typeof address>) =>
  (await browse(t))(address(...place));
const textOf = async (page: Page, name: string) => (await region(page, name).textContent()) ?? "";
const tokenFor = (space: string, can: string) =>
  cluster.command("token", "--space", space, "--user", "ada", "--can", can);

async function choosePrefix(page: Page, prefix: string) {
  await page.getByLabel("Prefix").fill(prefix);
  await page.keyboard.press("Enter");
}

test("the rows of an earlier prefix are not called live once a new one is refused", async (t) => {
  await cluster.client("refused").put("open/a", 1);
  const page = await visit(t, "documents", "refused", await tokenFor("refused", "read:open/"));
  await choosePrefix(page, "open/");
  await sees(page, "Documents", "open/a1", "Live");
  await choosePrefix(page, "closed/");
  await sees(page, "Documents", "(forbidden)");
  assert.doesNotMatch(await textOf(page, "Documents"), /Live|open\/a1/);
});

test("keys keep their order, and no string reorders the JSON around it", async (t) => {
  const ordered = '{"b":1,"10":2,"~3":"4","2":{"1":"\\"0\\":","0":0}}';
  const put = { method: "PUT", headers: { authorization: `Bearer ${cluster.token}` }, body: ordered };
  assert.ok((await fetch(`${node}/v1/spaces/exact/docs/ordered`, put)).ok);
  const set = {
    forced: ["\u202e", 12345],
    hebrew: ["\u05d0", 1, 2, "\u05d1"],
    long: "\u00e9".repeat(50_000),
  };
  await cluster.client("exact").commit({ set });
  const page = await visit(t, "documents", "exact");
  await sees(page, "Documents", ordered, '["\\u202e",12345]', "Showing 4 of 4");

  const lefts = await page.locator("code", { hasText: "\u05d0" }).evaluate((code) => {
    const [texts, range] = [document.createTreeWalker(code, NodeFilter.SHOW_TEXT), new Range()];
    const lefts: number[] = [];
    for (let text = texts.nextNode(); text; text = texts.nextNode()) {
      for (let at = 0; at < (text.nodeValue ?? "").length; at++) {
        range.setStart(text, at);
        range.setEnd(text, at + 1);
        lefts.push(range.getBoundingClientRect().left);
      }
    }
    return lefts;
  });
  assert.deepEqual([lefts.length, lefts], [13, [...lefts].sort((a, b) => a - b)]);
});

test("a space that is too large to watch shows its derived values too", async (t) => {
  const space = await cluster.space();
  for (const part of ["a", "b"]) {
    const set = Object.fromEntries(Array.from({ length: 5001 }, (_, n) => [`${part}/${n}`, n]));
    await cluster.client(space).commit({ set });
  }
  await sees(await visit(t, "documents", space), "Documents", "are polled", "@sample/double0");
});

test("under a proxy's path, documents are polled for as long as it passes no WebSockets", async (t) => {
  const within = (url = "") => (url.startsWith("/db/") ? url.slice(3) : "/elsewhere");
  const proxy = createServer(({ url, headers: { authorization = "" } }, response) => {
    get(node + within(url), { headers: { authorization } }, (answer) => {
      answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
    }).on("error", () => response.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => void proxy.close());
  const [client, open] = [cluster.client("proxied"), await browse(t)];
  await client.put("n", "first");
  const front = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/db`;
  const page = await open(address("documents", "proxied").replace(node, front));
  await sees(page, "Documents", "first", "No WebSocket reaches the node");
  await client.put("n", "second");
  await sees(page, "Documents", "second");
  assert.doesNotMatch(await textOf(page, "Documents"), /Live|No answer|Not current/);

  proxy.on("upgrade", ({ url, headers }, browser) => {
    const behind = connect(Number(new URL(node).port), "127.0.0.1");
    const lines = Object.entries(headers).map((header) => header.join(": "));
    behind.write([`GET ${within(url)} HTTP/1.1`, ...lines, "", ""].join("\r\n"));
    pipeline(browser, behind, browser, () => {});
  });
  await sees(page, "Documents", "Live");
  const withSlash = address("documents", "proxied").replace(`${node}/console`, `${front}/console/`);
  await sees(await open(withSlash), "Documents", "second", "Live");
});

test("an open view of logs drops a deleted space's lines", async (t) => {
  const sell = async (item: string) => {
    await cluster.command("deploy", "--space", "tenants", join(ROOT, "console/test/shop.ts"));
    await cluster.client("tenants").put(`stock/${item}`, 1);
    await cluster.client("tenants").program("shop").call("sell", { item });
  };
  await sell("tea");
  const page = await visit(t, "logs", "tenants");
  await sees(page, "Logs", "sold tea");
  await cluster.command("spaces", "delete", "tenants", "--yes");
  await sell("coffee");
  await sees(page, "Logs", "sold coffee");
  assert.doesNotMatch(await textOf(page, "Logs"), /sold tea/);
});

test("a derived value that holds an error is among the failures", async (t) => {
  const [space, open] = [await cluster.space(), await browse(t)];
  await cluster.client(space).put("count", 13);
  const page = await open(address("failures", space));
  await sees(page, "Failures", "@sample/double", "unlucky");
  const mayNotRead = await open(address("failures", space, await tokenFor(space, "operate")));
  await sees(mayNotRead, "Failures", "Derived values that hold an error: 1");
  await cluster.client(space).put("count", 1);
  await sees(page, "Failures", "No failures");
});

test("an index that a document has broken is among the failures", async (t) => {
  const client = cluster.client("indexed");
  await client.put("people/nobody", {});
  await cluster.command("deploy", "--space", "indexed", `${ROOT}/console/test/people.ts`);
  const page = await visit(t, "failures", "indexed");
  await sees(page, "Failures", "people/byCity", "people/nobody");
  await client.put("people/nobody", { home: { city: "Oslo" } });
  await sees(page, "Failures", "No failures");
});

test("a space that is being deleted is not called idle", async (t) => {
  const space = await cluster.space();
  const status = JSON.parse(await cluster.command("status", "--space", space, "--json"));
  const page = await visit(t, "overview", space);
  // A real deletion is over before the view asks.
  await page.route(`**/v1/spaces/${space}`, (route) =>
    route.fulfill({ json: { ...status, deleting: true } }),
  );
  await sees(page, "Status", "being deleted");
});

test("more tabs of documents than a browser has connections are all live", async (t) => {
  const [client, open, pages] = [cluster.client("tabs"), await browse(t), [] as Page[]];
  await client.put("n", 1);
  for (let tab = 0; tab < 7; tab++) pages.push(await open(address("documents", "tabs")));
  await client.put("n", 2);
  await eventually("all tabs at once", async () => {
    const texts = await Promise.all(pages.map((page) => textOf(page, "Documents")));
    return texts.every((text) => /n2.*Live/.test(text));
  });
});

test("a token in curly quotes is not taken for an outage", async (t) => {
  await sees(await visit(t, "spaces", "", `\u201c${cluster.token}\u201d`), "Spaces", "curly quote");
});

test("updates that have queued up are drawn together, and not as live once their watch has ended", async (t) => {
  const page = await (await browse(t))("about:blank");
  await page.addInitScript(`
    window.WebSocket = class { constructor() { window.socket = this; } send() {} close() {} };
    window.update = (n) => socket.onmessage({
      data: JSON.stringify({ reset: n === 1, docs: [{ id: "a", version: n, value: "state " + n }] }),
    });`);
  await page.route("**/healthz", (route) => route.fulfill({ json: {} }));
  await page.goto(address("documents", "busy"));
  await eventually("the watch", () => page.evaluate("Boolean(window.socket?.onopen)"));
  await page.evaluate(`
    window.draws = 0;
    new MutationObserver((all) => { draws += all.length; })
      .observe(document.querySelector("[aria-label=Documents] .body"), { childList: true });
    socket.onopen();
    for (let n = 1; n <= 500; n++) update(n);`);
  await sees(page, "Documents", "state 500");
  assert.ok((await page.evaluate<number>("draws")) < 10);

  await page.evaluate("update(501); socket.onclose({}); new Promise((done) => setTimeout(done, 500))");
  assert.match(await textOf(page, "Documents"), /Not current/);
});

const FAILING = { source: "export default { on: { fail(ctx, what) { throw new Error(what); } } };" };
const newAdmin = () => new Admin({ url: node, token: cluster.token });

test("nothing of a deleted tenant stays on screen, even under the pointer, and the ranking marks it", async (t) => {
  const [space, open] = ["leaving", await browse(t)];
  await newAdmin().deploy(space, "former", FAILING);
  const { id } = await cluster.client(space).program("former").post("fail", "former");
  const tabs: [Page, string][] = [];
  for (const token of [cluster.token, await tokenFor(space, "operate")]) {
    for (const name of ["Failures", "Usage", "Causes"]) {
      const page = await open(`${address(name.toLowerCase(), space, token)}&event=${id}`);
      await page.locator("tr, article").filter({ hasText: "former" }).last().hover();
      tabs.push([page, name]);
    }
  }
  await newAdmin().deleteSpace(space);
  await newAdmin().deploy(space, "next", FAILING);
  for (const [page, name] of tabs) {
    await eventually(
      `${name} to be cleared`,
      async () => !/former/.test(`${await page.locator(".body").allTextContents()}`),
    );
  }
  await sees(await open(address("ranking", "")), "Ranking", "leaving tenant 0 deleted");
});

test("the graph's search finds all that depends on a document, through listings, indexes and other values", async (t) => {
  const source = `export default {
    indexes: { all: { prefix: "people/", key: (age) => [age] } },
    derive: {
      above: (ctx) => ctx.get("@p/listed"),
      counted: (ctx) => ctx.index("all").count(),
      first: (ctx) => ctx.list("people/", { limit: 1 }).length,
      listed: (ctx) => ctx.list("people/").length,
    },
  };`;
  await cluster.client("readers").commit({ set: { "people/1": 1, "people/2": 2, "people/41": 3 } });
  await newAdmin().deploy("readers", "p", { source });
  const page = await visit(t, "programs", "readers");
  await page.getByLabel("Search dependency graph").fill("people/41");
  await page.keyboard.press("Enter");
  const found = async () => (await page.locator(".derived title").allTextContents()).sort().join();
  await eventually("its readers", async () => (await found()) === "@p/#all,@p/above,@p/counted,@p/listed");
});

test("ids that differ only in what leaves no mark look different", async (t) => {
  const ids = ["a", "a\0", "a\n", "a ", "a b", "a\u200b"];
  await cluster.client("alike").commit({ set: Object.fromEntries(ids.map((id) => [id, 1])) });
  const page = await visit(t, "documents", "alike");
  await sees(page, "Documents", "Showing 6");
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), [
    "a",
    "a\\u0000",
    "a\\u000a",
    "a\\u0020",
    "a b",
    "a\\u200b",
  ]);
  await sees(await visit(t, "documents", "alike", `“${cluster.token}”`), "Documents", "curly quote");
});

test("on a phone, a failure's stack stays open, and its buttons and their outcome stay in sight", async (t) => {
  const [space, name] = ["phone", "p".repeat(123)];
  await newAdmin().deploy(space, name, FAILING);
  const fail = (what: string) => cluster.client(space).program(name).post("fail", what);
  await fail("first");
  const page = await visit(t, "failures", space);
  await page.setViewportSize({ width: 360, height: 800 });
  await page.locator("summary").dispatchEvent("click");
  await fail("second");
  await sees(page, "Failures", "second");
  assert.deepEqual(await page.locator("details[open] summary").allTextContents(), ["first"]);
  const box = await page.getByRole("button", { name: "Dismiss", exact: true }).first().boundingBox();
  assert.ok(box && box.x + box.width < 360);
  await page.getByRole("button", { name: "Retry", exact: true }).first().click();
  assert.ok(await page.getByText("Queued again").evaluate((it) => it.scrollWidth <= it.clientWidth));
});
