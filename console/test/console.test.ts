import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { Cluster, eventually, ROOT } from "../../sdk/test/support.js";
import { browse, photograph, region, sees } from "./browser.js";
import type Shop from "./shop.js";

const MARKUP = '<img src=x onerror="alert(1)">';

let cluster: Cluster;
let node: string;

before(async () => {
  cluster = await Cluster.start(3, 1, "--allow-faults");
  node = cluster.nodes[0]?.url ?? "";
});
after(() => cluster.stop());

function ask(path: string, token = cluster.token, body?: object) {
  const headers = { authorization: `Bearer ${token}` };
  return fetch(node + path, { headers, method: body ? "POST" : "GET", body: JSON.stringify(body) });
}

async function openShop(space: string) {
  await cluster.command("deploy", "--space", space, join(ROOT, "console/test/shop.ts"));
  const client = cluster.client(space);
  return { client, shop: client.program<typeof Shop>("shop") };
}

async function visit(t: TestContext, place: string, token = cluster.token) {
  return (await browse(t))(`${node}/console#${place}&token=${token}`);
}

test("it shows nothing without a good token, and then the nodes and their traffic", async (t) => {
  const page = await (await browse(t))(`${node}/console`);
  const signIn = async (token: string) => {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
  };
  await photograph(page, "sign-in");
  await signIn("wrong");
  await sees(page, "Spaces", "(unauthorized)");
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(cluster.token);
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, "Nodes and shards", "4 of 4", "store-1 (this node)", "executor-1");

  const client = cluster.client("busy", { url: node });
  await eventually("the writes to be plotted", async () => {
    await client.put("noise", 1);
    return /all [1-9].*median [\d.]+ m?s/.test((await region(page, "Traffic").textContent()) ?? "");
  });
  await photograph(page, "cluster");
});

test("a long value opens at a click while another document changes", async (t) => {
  const { client } = await openShop("clicks");
  await client.put("long", "x".repeat(500));
  const page = await visit(t, "view=documents&space=clicks");
  const documents = region(page, "Documents");
  await documents.locator("summary").hover();
  await page.mouse.down();
  await client.put("other", "changed");
  // Long enough for a draw.
  await page.waitForTimeout(1000);
  await page.mouse.up();
  await sees(page, "Documents", "changed");
  assert.equal(await documents.locator("details[open]").count(), 1);
});

test("documents are live and exact, and markup in them stays text", async (t) => {
  const { client } = await openShop("live");
  await client.put("stock/tea", 3);
  const page = await visit(t, "view=documents&space=live");
  await sees(page, "Documents", "stock/tea3", "@shop/total3");
  assert.doesNotMatch(page.url(), /token/);

  await client.commit({ set: { "stock/tea": 41, [MARKUP]: { text: MARKUP, large: 2n ** 64n + 1n } } });
  await sees(page, "Documents", "stock/tea41", "@shop/total41", `${MARKUP}{"text"`, "18446744073709551617");
  assert.equal(await page.locator("main img").count(), 0);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<p>'"), /TrustedHTML/);
  await photograph(page, "documents");

  await page.getByLabel("Prefix").fill("stock/");
  await page.keyboard.press("Enter");
  await sees(page, "Documents", "Showing 1 of 1");
  await client.delete("stock/tea");
  await sees(page, "Documents", "No documents");
});

test("a space that is too large to watch still shows its first documents", async (t) => {
  for (const part of ["a", "b"]) {
    const set = Object.fromEntries(Array.from({ length: 5001 }, (_, n) => [`${part}/${n}`, n]));
    await cluster.client("large").commit({ set });
  }
  await sees(await visit(t, "view=documents&space=large"), "Documents", "a/0", "the first 200 are polled");
});

test("the graph has what each derived value read, in pages, for operators only", async (t) => {
  await (await openShop("graph")).shop.get("low");
  const graph = async (query: string) => (await ask(`/v1/spaces/graph/graph?${query}`)).json();
  await eventually("a stored graph", async () => !JSON.stringify(await graph("")).includes('"stale":true'));
  assert.deepEqual(await graph("limit=1"), {
    nodes: [{ id: "@shop/low", stale: false, inputs: [{ id: "@shop/total" }, { id: "settings/minimum" }] }],
    next: "@shop/low",
  });
  assert.deepEqual(await graph("after=@shop/low"), {
    nodes: [{ id: "@shop/total", stale: false, inputs: [{ prefix: "stock/", above: null, below: null }] }],
    next: null,
  });
  const tokenFor = (can: string) =>
    cluster.command("token", "--space", "graph", "--user", "ada", "--can", can);
  assert.equal((await ask("/v1/spaces/graph/graph", await tokenFor("read,deploy"))).status, 403);

  const page = await visit(t, "view=programs", await tokenFor("operate,deploy"));
  await sees(page, "Programs", "shop", "sell");
  await sees(page, "Dependency graph", "stock/*", "settings/minimum", "@shop/total", "@shop/low");
  assert.equal(await page.locator(".edge").count(), 3);
  await photograph(page, "programs");
});

test("one failure is retried and another dismissed, and markup in errors and logs stays text", async (t) => {
  // So the console has to name a tenant.
  await cluster.command("spaces", "delete", "failing", "--yes");
  const { client, shop } = await openShop("failing");
  for (const item of [MARKUP, "tea"]) await assert.rejects(shop.call("sell", { item }), /out of/);
  const page = await visit(t, "view=failures&space=failing");
  await sees(page, "Failures", `out of ${MARKUP}`, "out of tea");
  assert.equal(await page.locator("main img").count(), 0);
  await photograph(page, "failures");

  await client.commit({ set: { [`stock/${MARKUP}`]: 2, "stock/tea": 2 } });
  const failure = (hasText: string) => page.getByRole("article").filter({ hasText });
  await failure(MARKUP).getByRole("button", { name: "Retry" }).click();
  page.once("dialog", (dialog) => dialog.accept());
  await failure("out of tea").getByRole("button", { name: "Dismiss" }).click();
  await page.mouse.move(0, 0);
  await sees(page, "Failures", "No failures");

  await page.getByRole("link", { name: "Logs" }).click();
  await sees(page, "Logs", `sold ${MARKUP}`);
  assert.deepEqual([await client.get(`stock/${MARKUP}`), await client.get("stock/tea")], [1, 2]);
  await photograph(page, "logs");
});

test("the graph has every input, and shows which part of a prefix a listing saw", async (t) => {
  const client = cluster.client("inputs");
  await client.commit({ set: { "stock/a": 1, "stock/b": 1, "stock/c": 1, "stock/d": 1 } });
  await cluster.command("deploy", "--space", "inputs", join(ROOT, "console/test/readers.ts"));
  await client.read(["@readers/several", "@readers/wide"]);
  const page = await visit(t, "view=programs&space=inputs");
  await sees(page, "Dependency graph", "@readers/wide");
  const boxes = await page.locator(".graph title").allTextContents();
  const listings = boxes.filter((box) => box.includes("stock/"));
  assert.deepEqual(listings, ["part of stock/ up to …b", "part of stock/ after …c"]);
  assert.equal(boxes.filter((box) => box.startsWith("few/")).length, 12);
  // The two listings, all that `several` read, and of `wide`'s: 50 documents, the rest, and a derived value.
  assert.equal(await page.locator(".edge").count(), 2 + 13 + 52);
  await sees(page, "Dependency graph", "and 10 more", "All 61 inputs of @readers/wide", "many/59");
  await photograph(page, "inputs");
});

test("all failures are retried or dismissed, or only those of a program or a code", async (t) => {
  const { client, shop } = await openShop("many");
  const sales = await client.postAll(Array(300).fill(shop.event("sell", { item: "tea" })));
  await assert.rejects(async () => sales.at(-1)?.result(), /out of/);
  const page = await visit(t, "view=failures&space=many");
  await sees(page, "Failures", "out of tea");
  const press = async (name: string, filters: [string, string], answer: "accept" | "dismiss" = "accept") => {
    await page.getByLabel("Only this program").fill(filters[0]);
    await page.getByLabel("Only this code").fill(filters[1]);
    page.once("dialog", (dialog) => dialog[answer]());
    await page.getByRole("button", { name }).click();
  };
  await press("Dismiss all", ["", ""], "dismiss");
  await press("Dismiss all", ["other", ""]);
  await sees(page, "Failures", "Dismissed: 0.");

  await client.put("stock/tea", 290);
  await press("Retry all", ["shop", "handler_threw"]);
  await sees(page, "Failures", "Queued again: 300.");
  await assert.rejects(async () => sales.at(-1)?.result(), /out of/);
  await photograph(page, "all-failures");
  await press("Dismiss all", ["", ""]);
  await sees(page, "Failures", "Dismissed: 10.", "No failures");
  assert.equal(await client.get("stock/tea"), 0);
});

test("a click acts on the failure that was pointed at, and a second one on no other", async (t) => {
  const { client, shop } = await openShop("clicks");
  const items = ["a", "b", "c"];
  for (const item of items) await assert.rejects(shop.call("sell", { item }), /out of/);
  await client.commit({ set: Object.fromEntries(items.map((item) => [`stock/${item}`, 1])) });
  const [first, second] = (await (await ask("/v1/spaces/clicks/failures")).json()).failures;
  const page = await visit(t, "view=failures&space=clicks");
  await sees(page, "Failures", "out of c");
  const retries: string[] = [];
  page.on("request", (request) => request.method() === "POST" && retries.push(request.url()));
  const clickAfterPolls = async (clickCount: number) => {
    for (const _ of [1, 2]) await page.waitForRequest(/failures\?/);
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
  };

  await page.getByRole("button", { name: "Retry", exact: true }).nth(1).hover();
  const dismissal = { method: "DELETE", headers: { authorization: `Bearer ${cluster.token}` } };
  assert.ok((await fetch(`${node}/v1/spaces/clicks/failures/${first.id}`, dismissal)).ok);
  await clickAfterPolls(1);
  await sees(page, "Failures", `Queued again: ${second.id}`, "Paused");
  await clickAfterPolls(2);
  await clickAfterPolls(1);

  await page.mouse.move(0, 0);
  await page.getByText("out of b").first().waitFor({ state: "detached" });
  await eventually("the sale", async () => (await client.get("stock/b")) === 0);
  assert.deepEqual([retries.length, await client.get("stock/c")], [1, 1]);
});

test("the second click of a double click does nothing to a button that it lands on", async (t) => {
  const { client, shop } = await openShop("twice");
  for (const item of ["a", "b"]) await assert.rejects(shop.call("sell", { item }), /out of/);
  await client.commit({ set: { "stock/a": 1, "stock/b": 1 } });
  const page = await visit(t, "view=failures&space=twice");
  await sees(page, "Failures", "out of b");
  const retry = (hasText: string) =>
    page.getByRole("article").filter({ hasText }).getByRole("button", { name: "Retry" });

  await retry("out of a").hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.ok(await retry("out of a").isEnabled());
  await retry("out of b").click();
  await eventually("the sale", async () => (await client.get("stock/b")) === 0);
  assert.equal(await client.get("stock/a"), 1);
});

test("a node that hangs is reported, and its documents are not called live", async (t) => {
  const alone = await Cluster.start(1, 1);
  const { url, pid } = alone.nodes[0] ?? assert.fail();
  t.after(() => process.kill(pid, "SIGCONT") && alone.stop());
  await alone.client("hung").put("stock/tea", 3);
  const open = await browse(t);
  const view = (name: string) => open(`${url}/console#view=${name}&space=hung&token=${alone.token}`);
  const [documents, overview] = [await view("documents"), await view("overview")];
  await sees(documents, "Documents", "stock/tea3", "Live");
  await sees(overview, "Status", "Seq");

  process.kill(pid, "SIGSTOP");
  await sees(documents, "Documents", "No answer from the node", "stock/tea3", "Not current");
  assert.doesNotMatch((await region(documents, "Documents").textContent()) ?? "", /Live/);
  await sees(overview, "Status", "No answer from the node");

  process.kill(pid, "SIGCONT");
  await alone.client("hung").put("stock/tea", 4);
  await sees(documents, "Documents", "stock/tea4", "Live");
});

test("a dot is not taken for the name of a space", async (t) => {
  const page = await visit(t, "view=overview&space=.");
  await page.getByText("is not the name of a space").waitFor();
});

test("the overview says what an event waits for", async (t) => {
  const { shop } = await openShop("slow");
  const outage = { kind: "load", space: "slow", prefix: "stock/", mode: "flaky", ms: 600_000 };
  for (const fault of [outage, { kind: "evict", space: "slow" }]) {
    assert.ok((await ask("/v1/faults", cluster.token, fault)).ok);
  }
  await shop.post("sell", { item: "tea" });
  const page = await visit(t, "view=cluster");
  await page.getByLabel("Space", { exact: true }).fill("slow");
  await page.keyboard.press("Enter");
  await sees(page, "Status", "Pending events1", "executor-1");
  await sees(page, "Waiting", "Events for shop", "stock/tea");
  await photograph(page, "overview");
});

test("a program shows its rights and its limit, and that it is paused", async (t) => {
  const flags = ["--space", "confined", "--can", "read:<b>stock/", "--cpu-ms", "50"];
  await cluster.command("deploy", ...flags, join(ROOT, "console/test/readers.ts"));
  await cluster.command("programs", "--space", "confined", "pause", "readers");
  const page = await visit(t, "view=programs&space=confined");
  await sees(page, "Programs", "read:<b>stock/", "50 ms of CPU a run", "paused");
});

test("the overview shows each schedule", async (t) => {
  await cluster.command("deploy", "--space", "office", join(ROOT, "sdk/test/office.ts"));
  const page = await visit(t, "view=overview&space=office");
  await sees(page, "Schedules", "_night", "30 2 * * *", "Europe/Berlin");
});
