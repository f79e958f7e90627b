// A program with a paged list.
import { type Page, program } from "tidewell";

export type Item = { rank: number };

export default program({
  on: {
    put(ctx, { id, rank }: { id: string; rank: number }) {
      if (rank < 0) ctx.reject("negative");
      ctx.set<Item>(id, { rank });
    },
  },
  indexes: { byRank: { prefix: "items/", key: (item: Item) => [item.rank] } },
  derive: { count: (ctx) => ctx.index("byRank").count() },
  query: {
    list(ctx, { page, reverse }: { page: Page; reverse?: boolean }) {
      if (ctx.get("closed")) ctx.reject("closed");
      return ctx.index("byRank").list<Item>([], { ...page, reverse: reverse || ctx.get<boolean>("turned") });
    },
    ids: (ctx, { page }: { page: Page }) =>
      ctx
        .index("byRank")
        .list([], page)
        .map(({ id }) => id),
    rank: (ctx, { id }: { id: string }) => ctx.get<Item>(id)?.rank ?? ctx.reject("absent"),
  },
});
