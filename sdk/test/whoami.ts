// A program that tells what it sees of its caller.
import { program } from "tidewell";

export default program({
  on: {
    source: (ctx) => ctx.event.source,
    add: (ctx) => ctx.set("count", (ctx.get<number>("count") ?? 0) + 1),
    afterOpening(ctx) {
      if (!ctx.get("open")) throw new Error("closed");
      return ctx.event.source;
    },
  },
  query: {
    role: (ctx) => [ctx.claims.role ?? "none", ctx.get<number>("count") ?? 0],
  },
});
