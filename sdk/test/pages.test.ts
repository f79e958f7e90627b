import assert from "node:assert/strict";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { ClientOptions, Pages, Row } from "tidewell";
import { knownIssue } from "./known-issue.js";
import type Ranked from "./ranked.js";
import { Cluster, eventually, ROOT } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

const items = (name: string, count: number, rank: (n: number) => number) =>
  Object.fromEntries(Array.from({ length: count }, (_, n) => [`items/${name}${n}`, { rank: rank(n) }]));

async function open(t: TestContext, count: number, options: Partial<ClientOptions> = {}, reverse = false) {
  const space = await cluster.space();
  await cluster.command("deploy", "--space", space, join(ROOT, "sdk/test/ranked.ts"));
  const [client, other] = [cluster.client(space, options), cluster.client(space)];
  t.after(() => client.close());
  await other.commit({ set: items("a", count, (n) => 100 * n) });
  const ranked = client.program<typeof Ranked>("ranked");
  const [shown, errors] = [[] as Pages<Row>[], [] as Error[]];
  const list = ranked.watchPages("list", { reverse }, (pages) => shown.push(pages), {
    pageSize: 5,
    onError: (error) => errors.push(error),
  });
  const has = (count: number) =>
    eventually(`${count} rows`, () => shown.at(-1)?.rows.length === count && !shown.at(-1)?.isLoading);
  const load = async (count: number) => {
    for (let loaded = 5; loaded < count; loaded += 5) await has(loaded).then(list.loadMore);
    await has(count);
  };
  /** No row came twice, and none that has been shown was missing later. */
  const wasWhole = () => {
    let before: string[] = [];
    for (const { rows } of shown) {
      const ids = new Set(rows.map(({ id }) => id));
      assert.deepEqual([ids.size, before.filter((id) => !ids.has(id))], [rows.length, []]);
      before = [...ids];
    }
  };
  const endsAsStored = async (limit: number) => {
    const stored = JSON.stringify(await ranked.query("list", { reverse, page: { limit } }));
    await eventually("the stored rows", () => JSON.stringify(shown.at(-1)?.rows) === stored);
  };
  return { other, ranked, list, shown, errors, has, load, wasWhole, endsAsStored };
}

for (const reverse of [false, true]) {
  test(`new rows push no other out of the loaded pages, with reverse ${reverse}`, async (t) => {
    const { other, shown, load, has, wasWhole, endsAsStored } = await open(t, 30, {}, reverse);
    await load(15);
    const first = shown.at(-1)?.rows[0];
    const at = (rank: number) => (reverse ? 2900 - rank : rank);
    await other.commit({ set: items("b", 3, (n) => at(450 + 10 * n)) });
    await has(18);
    await other.commit({ set: items("c", 100, () => at(150)) });
    await endsAsStored(118);
    wasWhole();
    assert.ok(shown.at(-1)?.hasMore && shown.at(-1)?.rows[0] === first);
    await other.commit({ delete: Object.keys(items("c", 100, Number)) });
    await endsAsStored(18);
  });
}

test("a list that has reached its end keeps it in sight, also for optimistic rows", async (t) => {
  const { ranked, shown, load, wasWhole, endsAsStored } = await open(t, 10);
  await load(10);
  const calls = [];
  for (let rank = 1000; rank < 1040; rank++) {
    const row = { id: `items/b${rank}`, key: [rank], value: { rank } };
    calls.push(
      ranked.call(
        "put",
        { id: row.id, rank },
        { optimistic: { query: { list: (rows, { page }) => (page.through ? rows : [...rows, row]) } } },
      ),
    );
    await sleep(10);
    assert.equal(shown.at(-1)?.rows.at(-1)?.id, row.id);
  }
  await Promise.all(calls);
  await ranked.call("put", { id: "items/last", rank: 2000 });
  await endsAsStored(51);
  wasWhole();
  assert.equal(shown.at(-1)?.hasMore, false);
});

class Forbidden {
  constructor() {
    throw new Error("by the page's policy");
  }
}

for (const [way, options] of [
  ["a WebSocket", {}],
  ["HTTP", { WebSocket: Forbidden as never }],
] as const) {
  test(`rows that move from page to page are never missing or doubled, over ${way}`, async (t) => {
    const { other, load, wasWhole, endsAsStored } = await open(t, 60, options);
    await load(60);
    for (let move = 0; move < 180; move++) {
      await other.put(`items/a${move % 60}`, { rank: Math.floor(Math.random() * 6000) });
      await sleep(15);
    }
    await endsAsStored(60);
    wasWhole();
  });

  test(`rows that never stop moving are never missing or older than before, and go once deleted, over ${way}`, async (t) => {
    const { other, shown, load, wasWhole, endsAsStored } = await open(t, 60, options);
    await load(60);
    for (let move = 0; move < 600; move++) {
      await other.commit({ set: items("a", 10, () => Math.floor(Math.random() * 6000) + move / 1024) });
    }
    wasWhole();
    const moves = new Map<string, number>();
    for (const { id, key } of shown.flatMap(({ rows }) => rows)) {
      assert.ok(Number(key[0]) % 1 >= (moves.get(id) ?? 0), `${id} went back`);
      moves.set(id, Number(key[0]) % 1);
    }
    await other.commit({ delete: Object.keys(items("a", 10, Number)) });
    await endsAsStored(60);
  });
}

test("a row that moves beyond the loaded pages goes, and comes with a later one", async (t) => {
  const { other, ranked, list, load, has, endsAsStored } = await open(t, 30);
  await load(10);
  await other.commit({ set: items("a", 2, (n) => 950 + 200 * n) });
  await endsAsStored(8);
  list.loadMore();
  await has(13);
  await endsAsStored(13);
  for (const name of ["b", "c"]) await other.commit({ set: items(name, 6000, () => 1990) });
  const found = async (ids: string[], limit: number) =>
    (await ranked.query("list", { page: { ids, limit } })).map(({ value }) => value.rank);
  assert.deepEqual(await found(["items/a29", "items/none", "items/a1", "items/a20"], 2), [1150, 2000]);
  await assert.rejects(found("items/a1" as never, 1), /`ids` must be an array/);
});

knownIssue("known_issue_an_edit_does_not_show_in_a_row_that_has_left_its_page", /not edited/, async (t) => {
  let isSought = false;
  const withoutQueries: typeof fetch = (url, init) => {
    if (!`${url}`.includes("/queries/")) return fetch(url, init);
    isSought = true;
    return Promise.reject(new Error("lost"));
  };
  const { other, ranked, shown, has } = await open(t, 3, { fetch: withoutQueries });
  await has(3);
  await other.delete("items/a0");
  await eventually("the search", () => isSought);
  const call = ranked.call(
    "put",
    { id: "elsewhere", rank: 0 },
    { optimistic: { query: { list: () => [] } } },
  );
  const [rows] = await Promise.all([sleep(0).then(() => shown.at(-1)?.rows), call]);
  assert.deepEqual(rows, [], "a row was not edited");
});

test("a list says when there is no more, and goes on after its query has failed", async (t) => {
  const { other, ranked, list, shown, errors, has } = await open(t, 6);
  await has(5);
  assert.ok(shown.at(-1)?.hasMore);
  await other.delete("items/a5");
  await eventually("the end", () => !shown.at(-1)?.hasMore);
  list.loadMore();
  await other.put("closed", true);
  await eventually("the error", () => errors[0]?.name === "DerivedError");
  const times = shown.length;
  await other.delete("closed");
  await eventually("the rows", () => shown.length > times);
  await has(5);

  assert.throws(() => ranked.watchPages("list", {}, () => {}, { pageSize: 0 }), /pageSize/);
  await assert.rejects(
    new Promise((_, onError) => ranked.watchPages("ids", {}, () => {}, { onError })),
    /with its `id` and `key`/,
  );
});
