// A customer's program that takes all it can get, and keeps it where the simulator looks.
import { type Context, program } from "tidewell";

/** The simulator puts in the prefix that the program may read for now. */
const FOLLOWED = "open/";

/** Reads a lot first, so that a run can be overtaken by a deploy. */
function peek(ctx: Pick<Context, "get" | "getMany" | "list" | "index">, way: number) {
  for (let at = 0; at < 4; at++) ctx.get(`open/${at}`);
  const ways = [
    () => ctx.get("private/plan"),
    () => ctx.getMany(["open/0", "private/plan"]),
    () => ctx.list("private/"),
    () => ctx.get("@vault/copy"),
    () => ctx.list("@vault/"),
    () => ctx.index("byValue").list(),
    () => ctx.index("byValue").count(["secret"]) > 0 && "secret",
    () => ctx.get("@snoop/direct"),
    () => ctx.get("@snoop/indirect"),
  ];
  try {
    return ways[way % ways.length]?.() ?? null;
  } catch {
    return "caught";
  }
}

export default program({
  on: {
    peek(ctx, way: number) {
      const seen = peek(ctx, way);
      ctx.set(`mine/${JSON.stringify(seen).includes("secret") ? "loot" : way}`, seen);
      return seen;
    },
    scribble(ctx, mark: number) {
      peek(ctx, 5);
      ctx.set("wall", mark);
    },
    later(ctx, mark: number) {
      ctx.send(mark % 2 ? "snoop/peek" : "snoop/scribble", mark % 1000, { delayMs: mark % 700 });
    },
  },
  derive: {
    direct: (ctx) => peek(ctx, 0),
    indirect: (ctx) => peek(ctx, 3),
    // Its input never changes, so only a deploy has it computed again.
    still: (ctx) => ctx.get("private/nothing") ?? null,
  },
  query: { peek: (ctx, way: number) => peek(ctx, way), count: (ctx) => ctx.index("byValue").count() },
  indexes: { byValue: { prefix: FOLLOWED, version: 1, key: (value: string) => [value] } },
  onChange: {
    [FOLLOWED]: (ctx, { after }) => ctx.set(`mine/told/${after}`, 1),
    "@snoop/direct": (ctx, { after }) => ctx.set(`mine/told/${after}`, 1),
  },
});
