import { type Context, type HandlerContext, program } from "tidewell";

function note(ctx: HandlerContext, entry: unknown): void {
  ctx.set(`log/${ctx.program}`, [...(ctx.get(`log/${ctx.program}`) ?? []), entry]);
}

function tryToGet(ctx: Context, id: string): unknown {
  try {
    return ctx.get(id) ?? "absent";
  } catch {
    return "caught";
  }
}

export default program({
  on: {
    /** Notes the value of a document, and passes it on to the program `copy`. */
    look(ctx, id: string) {
      ctx.send("copy/_take", id);
      const seen = tryToGet(ctx, id);
      note(ctx, seen);
      return seen;
    },
    send(ctx, { to, items }: { to: string; items: number[] }) {
      for (const item of items) ctx.send(`${to}/main/_take`, item);
    },
    /** Notes the value of a document in a log that all programs share. */
    share(ctx, id: string) {
      const seen = ctx.get(id);
      ctx.set("log/shared", [...(ctx.get("log/shared") ?? []), seen]);
    },
    _take: note,
  },
  derive: {
    pointed: (ctx) => tryToGet(ctx, ctx.get("pointer") ?? "nothing"),
  },
});
