// A program that notes each step that it is given, with the time, and passes on those that follow.
import { type HandlerContext, program } from "tidewell";

export type Step = { note: string; space?: string; delayMs?: number; key?: string; next?: Step[] };

function note(ctx: HandlerContext, what: unknown): void {
  ctx.set("notes", [...(ctx.get("notes") ?? []), [what, Date.now()]]);
}

function pass(ctx: HandlerContext, steps: Step[] = []): void {
  for (const step of steps) {
    ctx.send(`${step.space ?? ctx.space}/relay/_step`, step, { delayMs: step.delayMs, key: step.key });
  }
}

export default program({
  on: {
    pass,
    cancel: (ctx, key: string) => ctx.cancel(key),
    about: (ctx) => ({ now: Date.now(), source: ctx.event.source, config: ctx.config }),
    _step(ctx, step: Step) {
      if (step.note === "throw") throw new Error("as told");
      console.log(step.note);
      note(ctx, step.note);
      pass(ctx, step.next);
    },
    ask(ctx, { url, secret, ...options }) {
      const headers = secret ? { authorization: ctx.secret(secret) } : undefined;
      ctx.request(url, { headers, replyTo: "_reply", ...options });
    },
    _reply: (ctx, { status, body, bodyBase64, error }) =>
      note(ctx, error?.message ?? [status, body ?? bodyBase64]),
    repeat(ctx, { delayMs, copies = 1 }) {
      ctx.set("repeats", (ctx.get("repeats") ?? 0) + 1);
      for (let copy = 0; copy < copies; copy++) ctx.send("relay/repeat", { delayMs, copies }, { delayMs });
    },
  },
  derive: { alarms: (ctx) => ctx.get("notes")?.filter(([what]: unknown[]) => what === "alarm").length ?? 0 },
  onChange: {
    "@relay/alarms": (ctx, { after }) => after && ctx.request("https://pager.test/", { replyTo: "_reply" }),
    spin: (ctx, { after }) => ctx.set("spin", after + 1),
  },
});
