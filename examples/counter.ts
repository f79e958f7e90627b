// A counter, with a value derived from it. Its config names its document: { "doc": "counters/visits" }
import { type Context, type HandlerContext, program } from "tidewell";

type Config = { doc: string };
type Counter = { count: number };

function read(ctx: Context<Config>): Counter {
  return ctx.get<Counter>(ctx.config.doc) ?? { count: 0 };
}

export default program({
  on: {
    add(ctx: HandlerContext<Config>, { by }: { by: number }) {
      if (!Number.isInteger(by)) ctx.reject("not_an_integer", { by });
      const count = read(ctx).count + by;
      ctx.set(ctx.config.doc, { count });
      return count;
    },
  },
  derive: {
    even: (ctx: Context<Config>) => read(ctx).count % 2 === 0,
  },
});
