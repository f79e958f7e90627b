// Handlers whose work grows with their payload or their space.
import { type HandlerContext, program } from "tidewell";

type Item = { n: number; next: string | null };
type Table = { rows: { n: number; label: string }[] };
type Tally = { count: number; digest: number };

function must<T>(ctx: HandlerContext, id: string): T {
  const value = ctx.get<T>(id);
  if (value === undefined) throw new Error(`${id} is missing`);
  return value;
}

export default program({
  on: {
    put: (ctx, { id, value }: { id: string; value: number }) => ctx.set(id, value),

    /** Reads `count` of the `total` items, `stride` apart. */
    loop(ctx, { count, stride, total }: { count: number; stride: number; total: number }) {
      let sum = 0;
      for (let i = 0; i < count; i++) sum += must<Item>(ctx, `items/${(i * stride) % total}`).n;
      return sum;
    },
    follow(ctx) {
      let sum = 0;
      for (let id: string | null = "items/0"; id !== null; ) {
        const item: Item = must(ctx, id);
        sum += item.n;
        id = item.next;
      }
      return sum;
    },
    list: (ctx) => ctx.list<Item>("items/").reduce((sum, { value }) => sum + value.n, 0),

    scan: (ctx) => must<Table>(ctx, "table").rows.reduce((sum, row) => sum + row.n, 0),
    bump(ctx, at: number) {
      const table = must<Table>(ctx, "table");
      const row = table.rows[at];
      if (!row) throw new Error(`there is no row ${at}`);
      row.n += 1;
      ctx.set("table", table);
      return row.n;
    },

    scatter(ctx, { targets, each }: { targets: string[]; each: number }) {
      for (const target of targets) for (let i = 0; i < each; i++) ctx.send(`${target}/main/tally`, i);
    },
    /** Sends `each` notifications to its copy `inbox`, and then the next of the pages that are `left`. */
    page(ctx, { left, each }: { left: number; each: number }) {
      for (let i = 0; i < each; i++) ctx.send("inbox/tally", i);
      if (left > 1) ctx.send("main/page", { left: left - 1, each });
    },
    tally(ctx, token: number) {
      const { count, digest } = ctx.get<Tally>("tally") ?? { count: 0, digest: 0 };
      ctx.set("tally", { count: count + 1, digest: (Math.imul(digest, 16777619) + token) >>> 0 });
    },
  },
});
