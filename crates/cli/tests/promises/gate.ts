import { program } from "tidewell";

export default program({
  on: {
    /** Tells the event's id in every way that a handler has. */
    tell(ctx, { to, url }: { to: string; url: string }) {
      const { id } = ctx.event;
      ctx.set("told", [...(ctx.get("told") ?? []), id]);
      console.log(id);
      ctx.send(`${to}/main/_take`, id);
      ctx.request(`${url}/${id}`);
      return id;
    },
  },
  derive: {
    echo: (ctx) => ctx.get("told") ?? [],
    /** Waits for a load, and then reads what has been told meanwhile. */
    late: (ctx) => [ctx.get(ctx.get("pointer") ?? "nothing") ?? null, ctx.get("told") ?? []],
  },
});
