// A counter: one read, one write and one derived value.
import { type Context, type HandlerContext, program } from "tidewell";

// Each of the workload's sources has its own, so that running the wrong one shows.
const SALT = 0;

type Config = { doc: string };
type Counter = { count: number; digest: number };

export default program({
  on: {
    add(ctx: HandlerContext<Config>, { token }: { token: number }) {
      const counter = ctx.get<Counter>(ctx.config.doc);
      if (!counter) throw new Error(`${ctx.config.doc} is missing`);
      counter.count += 1;
      counter.digest = (Math.imul(counter.digest, 16777619) + token + SALT) >>> 0;
      ctx.set(ctx.config.doc, counter);
      return { count: counter.count, digest: counter.digest };
    },
  },
  derive: {
    total: (ctx: Context<Config>) => ctx.get<Counter>(ctx.config.doc)?.count ?? 0,
  },
});
