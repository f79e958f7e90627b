// The program that the tests deploy.
import { program } from "tidewell";

export default program({
  on: {
    add(ctx, { by }: { by: number }) {
      if (by < 0) ctx.reject("negative", { by });
      const count = (ctx.get<number>("count") ?? 0) + by;
      ctx.set("count", count);
      return count;
    },
    echo: (_, payload) => payload,
    next: (_, { after }: { after: bigint }) => after + 1n,
    now: async () => ({ at: new Date() }),
    nothing() {},
    greet: (_, name?: string) => `Hello, ${name ?? "you"}`,
    fail() {
      throw new Error("on purpose");
    },
    _internal() {},
  },
  derive: {
    double(ctx) {
      const count = ctx.get<number>("count") ?? 0;
      if (count === 13) throw new Error("unlucky");
      return count * 2;
    },
    missing: (ctx) => ctx.get<string>("missing"),
  },
  query: {
    times: (ctx, { by }: { by: number }) =>
      by < 0 ? ctx.reject("negative") : (ctx.get<number>("count") ?? 0) * by,
  },
});
