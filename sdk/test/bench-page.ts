// What optimistic edits, many watches and long lists cost a client: `npx tsx sdk/test/bench-page.ts [--http]`.
import assert from "node:assert/strict";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Optimistic } from "tidewell";
import type Ranked from "./ranked.js";
import { Cluster, ROOT } from "./support.js";

const [ITEMS, EDITS, id] = [10_000, 60, "items/0"];
const cluster = await Cluster.start(3, 1);
await cluster.command("deploy", "--space", "s", join(ROOT, "sdk/test/ranked.ts"));
const isHttp = process.argv.includes("--http");
if (isHttp) Object.assign(globalThis, { WebSocket: undefined });
const client = cluster.client("s", isHttp ? { WebSocket: undefined } : {});
const ranked = client.program<typeof Ranked>("ranked");

let [onShown, shownRank, rank] = [() => {}, -1, 0];
function show(rank = shownRank): void {
  shownRank = rank;
  onShown();
}

function until(isSo: () => boolean): Promise<void> {
  return new Promise((resolve) => {
    onShown = () => isSo() && resolve();
    onShown();
  });
}

/** Each guess is wrong, so that the moment shows at which the committed value takes its place. */
async function measure(name: string, load: () => Promise<void>): Promise<void> {
  const began = performance.now();
  await load();
  const [loadMs, cpu, guessed, settled] = [
    performance.now() - began,
    process.cpuUsage(),
    [] as number[],
    [] as number[],
  ];
  const value = { rank: -2 };
  const optimistic: Optimistic<typeof Ranked> = {
    documents: { [id]: () => value },
    query: {
      rank: (rank, args) => (args.id === id ? value.rank : rank),
      list: (rows) => rows.map((row) => (row.id === id ? { ...row, value } : row)),
    },
  };
  for (let edit = 0; edit < EDITS; edit++) {
    rank += 1 / 1024;
    const [at, called] = [performance.now(), ranked.call("put", { id, rank }, { optimistic })];
    await until(() => shownRank === value.rank);
    guessed.push(performance.now() - at);
    await Promise.all([called, until(() => shownRank !== value.rank)]);
    assert.equal(shownRank, rank);
    settled.push(performance.now() - at);
    await sleep(30);
  }
  const { user, system } = process.cpuUsage(cpu);
  const told = (ms: number[]) =>
    `${Float64Array.from(ms).sort()[EDITS / 2]?.toFixed(1)} (most ${Math.max(...ms).toFixed(0)})`;
  console.log(
    `${name}: loaded ${loadMs.toFixed(0)}, edit shown ${told(guessed)}, settled ${told(settled)}, CPU ${((user + system) / 1000 / EDITS).toFixed(1)} ms`,
  );
  client.close();
}

try {
  await client.commit({
    set: Object.fromEntries(
      Array.from({ length: ITEMS }, (_, rank) => [
        `items/${rank}`,
        { rank, title: `Item ${rank}`.padEnd(80, "."), tags: ["a", "b"] },
      ]),
    ),
  });
  await ranked.get("count");
  for (const [name, selection] of [
    ["1 document", { ids: [id] }],
    [`${ITEMS} documents`, { prefixes: ["items/"] }],
  ] as const) {
    await measure(name, () => {
      show(-1);
      client.watch(selection, (state) => show(state.get(id).rank));
      return until(() => shownRank === rank);
    });
  }
  for (const count of [1, 100, 1000]) {
    await measure(`${count} queries`, () => {
      let states = 0;
      for (let n = 0; n < count; n++) {
        ranked.watchQuery("rank", { id: `items/${n}` }, (rank) => {
          states++;
          show(n === 0 ? rank : undefined);
        });
      }
      return until(() => states >= count);
    });
  }
  for (const [count, pageSize] of [
    [50, 50],
    [1000, 50],
    [ITEMS, 100],
    [5000, 5000],
  ] as const) {
    await measure(`${count} rows in pages of ${pageSize}`, () => {
      let loaded = 0;
      const list = ranked.watchPages(
        "list",
        {},
        ({ rows }) => {
          loaded = rows.length;
          if (loaded < count) list.loadMore();
          show(rows[0]?.value.rank);
        },
        { pageSize },
      );
      return until(() => loaded === count);
    });
  }
} finally {
  await cluster.stop();
}
