// The program of `twins.rs`, which fills in its variant.
import { type Context, program } from "tidewell";

declare const VARIANT: { divisor: number; version: number | null };
const { divisor, version } = VARIANT;
/** Makes the index fail under one divisor. */
const POISON = 13;
let runs = 0;

function keysOf(value: number): number[] {
  if (value === POISON && divisor === 3) throw new Error("poison");
  return value % 7 === 0 ? [] : [value % divisor, Math.floor(value / 8)];
}

type Entry = { id: string; key: [number]; value: number };
const order = (a: Entry, b: Entry): number =>
  a.key[0] - b.key[0] || Number(a.id > b.id) - Number(a.id < b.id);

/** Reads the index in every way, and compares each answer with what a listing gives. */
function survey(ctx: Context, pick: number): unknown {
  const index = ctx.index("by");
  const count = index.count();
  const all = ctx
    .list<number>("items/")
    .flatMap(({ id, value }) => [...new Set(keysOf(value))].map((key): Entry => ({ id, key: [key], value })))
    .sort(order);
  const [part, ids] = [pick % 4, [`items/${pick % 8}`, "items/0"]];
  const cut: Entry = { id: `items/${pick % 8}`, key: [part], value: 0 };
  const under = all.filter((it) => it.key[0] === part);
  const pairs = [
    [count, all.length],
    [index.count([part]), under.length],
    [index.sum([part]), under.reduce((sum, it) => sum + it.value, 0)],
    [index.list(), all],
    [index.list([part], { reverse: true }), [...under].reverse()],
    [index.list([], { after: cut, limit: 3 }), all.filter((it) => order(it, cut) > 0).slice(0, 3)],
    [index.list([], { after: [part] }), all.filter((it) => it.key[0] > part)],
    [index.list([], { through: cut }), all.filter((it) => order(it, cut) <= 0)],
    [index.list([], { through: [part], reverse: true }), all.filter((it) => it.key[0] >= part).reverse()],
    [index.list([], { ids, limit: 3 }), all.filter((it) => ids.includes(it.id)).slice(0, 3)],
  ];
  const wrong = pairs.find(([got, due]) => JSON.stringify(got) !== JSON.stringify(due));
  return wrong ? { wrongIndex: wrong } : { all, config: ctx.config, runs: ++runs };
}

export default program({
  indexes: {
    by: { prefix: "items/", keys: keysOf, sum: (value: number) => value, version: version ?? undefined },
  },
  derive: {
    total: (ctx) => ctx.index("by").sum([0]),
    [`survey${divisor}`]: (ctx) => survey(ctx, divisor),
  },
  query: { survey },
  onChange: {
    "items/": (ctx) => ctx.set("heard", (ctx.get<number>("heard") ?? 0) + divisor),
  },
  on: {
    put(ctx, value: number) {
      ctx.set(`items/${value % 8}`, value);
      return survey(ctx, value);
    },
    regret(ctx, value: number) {
      ctx.set(`items/${value % 8}`, value);
      ctx.reject("regretted", survey(ctx, value));
    },
    pass: (ctx, value: number) => ctx.send(`${ctx.program}/put`, value),
    arm: (ctx, value: number) =>
      ctx.send(`${ctx.program}/put`, value, { delayMs: 1e10 * (1 + value), key: `${value % 3}` }),
    disarm: (ctx, value: number) => ctx.cancel(`${value % 3}`),
  },
});
