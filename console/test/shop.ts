// A program with something for each of the console's views.
import { program } from "tidewell";

export default program({
  on: {
    sell(ctx, { item }: { item: string }) {
      const stock = ctx.get<number>(`stock/${item}`);
      if (!stock) throw new Error(`out of ${item}`);
      ctx.set(`stock/${item}`, stock - 1);
      console.log(`sold ${item}`);
    },
  },
  derive: {
    total: (ctx) => ctx.list<number>("stock/").reduce((sum, { value }) => sum + value, 0),
    low: (ctx) => ctx.get("@shop/total") < (ctx.get("settings/minimum") ?? 5),
  },
});
