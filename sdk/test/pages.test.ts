import assert from "node:assert/strict";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { ClientOptions, Pages, Row } from "tidewell";
import WebSocket from "ws";
import type Ranked from "./ranked.js";
import { Cluster, eventually, FORBIDDEN, ROOT } from "./support.js";

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());

const items = (name: string, count: number, rank: (n: number) => number, text?: string) =>
  Object.fromEntries(Array.from({ length: count }, (_, n) => [`items/${name}${n}`, { rank: rank(n), text }]));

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

test("a list whose loaded rows are all gone begins again with one page", async (t) => {
  const { other, shown, load } = await open(t, 30);
  await load(10);
  await other.commit({ delete: Object.keys(items("a", 10, Number)) });
  await eventually("the next page", () => shown.at(-1)?.rows[0]?.id === "items/a10");
  assert.deepEqual([shown.at(-1)?.rows.length, shown.at(-1)?.hasMore], [5, true]);
});

test("known_issue_rows_that_replace_all_loaded_ones_from_before_them are all loaded", async (t) => {
  const { other, has } = await open(t, 30);
  await has(5);
  await other.commit({ delete: Object.keys(items("a", 30, Number)), set: items("b", 200, (n) => -n) });
  await has(200);
});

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

for (const [way, options] of [
  ["a WebSocket", {}],
  ["HTTP", { WebSocket: FORBIDDEN }],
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

test("an edit shows in a row that has left its page, and is taken back there", async (t) => {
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
  const before = shown.length;
  await assert.rejects(
    ranked.call("put", { id: "elsewhere", rank: -1 }, { optimistic: { query: { list: () => [] } } }),
  );
  await has(3);
  assert.deepEqual(
    shown.slice(before).map(({ rows }) => rows),
    [[], shown[before - 1]?.rows],
  );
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

/** Six rows with it fit in a result, and seven do not. */
const LONG_TEXT = "x".repeat(160_000);

/** A WebSocket whose messages wait while `holds` says so, each watch's in their order. */
function holdingSocket() {
  const held: [id: number, deliver: () => void][] = [];
  const link = {
    holds: (_text: string): boolean => false,
    release() {
      link.holds = () => false;
      return held.splice(0).map(([, deliver]) => deliver);
    },
    held,
    WebSocket: class extends WebSocket {
      override emit(name: string, ...rest: unknown[]): boolean {
        const [text, deliver] = [name === "message" ? `${rest[0]}` : "", () => super.emit(name, ...rest)];
        const id = Number(/^{"id":(\d+)/.exec(text)?.[1]);
        return id && (link.holds(text) || held.some(([other]) => other === id))
          ? held.push([id, deliver]) > 0
          : deliver();
      }
      override send(text: string): void {
        super.send(text.replace('"parts":true', '"parts":false'));
      }
    },
  };
  return link;
}

test("a page that outgrows a result's limit is split all the same", async (t) => {
  const { other, errors, load, has, shown, wasWhole } = await open(t, 15);
  await load(10);
  await other.commit({ set: items("b", 12, (n) => 150 + n, LONG_TEXT) });
  await has(22);
  await other.put("items/first", { rank: -1 });
  await has(23);
  wasWhole();
  assert.deepEqual([shown.at(-1)?.rows[0]?.id, errors], ["items/first", []]);
});

test("rows that move together stay, though no result can hold them all", async (t) => {
  const link = holdingSocket();
  let searches = 0;
  const counting: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (`${url}`.includes("/queries/")) searches++;
    return response;
  };
  const { other, shown, load, wasWhole } = await open(t, 20, { WebSocket: link.WebSocket, fetch: counting });
  await other.commit({ set: items("a", 10, (n) => 100 * n, LONG_TEXT) });
  await load(20);
  await sleep(500);
  link.holds = (text) => !text.includes('"value":[]');
  await other.commit({ set: items("a", 10, (n) => 1010 + 90 * n, LONG_TEXT) });
  await eventually("the searches", () => searches > 3 || shown.at(-1)?.rows.length !== 20);
  for (const deliver of link.release()) deliver();
  await eventually("the move", () => shown.at(-1)?.rows[0]?.id === "items/a10");
  wasWhole();
});

test("a row keeps its place when the one before it has moved on, and stays away once it is gone", async (t) => {
  const link = holdingSocket();
  const { other, shown, load, has, endsAsStored } = await open(t, 15, { WebSocket: link.WebSocket });
  await load(15);
  await sleep(500);
  link.holds = (text) => text.includes('"key":[650]');
  await other.commit({ set: { "items/a0": { rank: 1150 }, "items/a1": { rank: 650 } } });
  const hasMoved = () => shown.at(-1)?.rows.some(({ key }) => key[0] === 1150);
  await eventually("the first row's move", () => hasMoved() && link.held.length > 0);
  assert.equal(shown.at(-1)?.rows[0]?.id, "items/a1");
  await other.delete("items/a1");
  await has(14);
  const before = shown.length;
  for (const deliver of link.release()) await deliver();
  await endsAsStored(15);
  assert.ok(shown.slice(before).every(({ rows }) => rows.length === 14));
});

test("an optimistic row stays until the page that it was committed into has it", async (t) => {
  const link = holdingSocket();
  const { ranked, load, wasWhole, endsAsStored } = await open(t, 15, { WebSocket: link.WebSocket });
  await load(15);
  await sleep(500);
  link.holds = (text) => text.includes('"key":[650]');
  const row = { id: "items/new", key: [650], value: { rank: 650 } };
  await ranked.call(
    "put",
    { id: row.id, rank: 650 },
    { optimistic: { query: { list: (rows, { page }) => (page.after ? rows : [row, ...rows]) } } },
  );
  await sleep(500);
  assert.ok(link.held.length > 0);
  for (const deliver of link.release()) deliver();
  await endsAsStored(16);
  wasWhole();
});

test("a list whose query turns its order round begins again with one page", async (t) => {
  const { other, list, load, has, endsAsStored } = await open(t, 200);
  await load(20);
  await other.put("turned", true);
  await endsAsStored(5);
  await has(5).then(list.loadMore);
  await endsAsStored(10);
});

test("pages may end with entries that are all escapes", async (t) => {
  const { other, ranked } = await open(t, 0);
  const odd = (n: number) => `${n}${"\u0001".repeat(480)}`;
  await other.commit({
    set: Object.fromEntries([1, 2, 3].map((n) => [`items/${odd(n)}`, { rank: odd(n) }])),
  });
  await new Promise((resolve, onError) => {
    const take = ({ rows, hasMore }: Pages<Row>) =>
      rows.length === 3 && !hasMore ? resolve(0) : list.loadMore();
    const list = ranked.watchPages("list", {}, take, { pageSize: 1, onError });
  });
});
