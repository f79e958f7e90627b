import { program } from "tidewell";

type Context = any;

function note(ctx: Context, entry: unknown): void {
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
    look(ctx: Context, id: string) {
      ctx.send("copy/_take", id);
      const seen = tryToGet(ctx, id);
      note(ctx, seen);
      return seen;
    },
    send(ctx: Context, { to, items }: { to: string; items: number[] }) {
      for (const item of items) ctx.send(`${to}/main/_take`, item);
    },
    _take: note,
  },
  derive: {
    pointed: (ctx: Context) => tryToGet(ctx, ctx.get("pointer") ?? "nothing"),
  },
});
