// Notes what its schedules and a timer do.
import { type HandlerContext, program, type Tick } from "tidewell";

function note(ctx: HandlerContext, at: number) {
  const line = `${new Date(at).toISOString().slice(8, 16)} ${ctx.event.stream} ${ctx.event.source.kind}`;
  ctx.set("notes", [...(ctx.get<string[]>("notes") ?? []), line]);
}

export default program({
  schedule: {
    _night: { cron: "30 2 * * *", timeZone: "Europe/Berlin" },
    _sunday: { cron: "0 0 * * SUN" },
    _broken: { cron: "@daily" },
  },
  on: {
    _night: (ctx, { dueAt }: Tick) => note(ctx, dueAt),
    _sunday(ctx) {
      note(ctx, Date.now());
      ctx.send("office/_noon", null, { delayMs: 12 * 3_600_000 });
    },
    _noon: (ctx) => note(ctx, Date.now()),
    _broken() {
      throw new Error("no");
    },
  },
});
