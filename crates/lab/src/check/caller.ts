// Makes requests with a policy, and writes down all that it hears of each. calls.rs has the shapes.
import { type HandlerContext, type HttpPart, type HttpReply, program } from "tidewell";

type Plan = {
  tag: number;
  attempts: number | null;
  forMs: number | null;
  isLimited: boolean;
  streams: boolean;
  withSecret: boolean;
  cancelAfterMs: number | null;
};

const hear = (ctx: HandlerContext, tag: number, news: object): void =>
  ctx.set(`heard/${tag}`, [...ctx.get(`heard/${tag}`), news]);

export default program({
  on: {
    call(ctx, plan: Plan) {
      const { tag, attempts, forMs, cancelAfterMs } = plan;
      ctx.set(`heard/${tag}`, []);
      ctx.set(`seqs/${tag}`, ctx.event.seq);
      ctx.request(ctx.config.url, {
        body: plan,
        key: String(tag),
        retry: { attempts: attempts ?? undefined, forMs: forMs ?? undefined },
        ...(plan.isLimited && { limit: ctx.config.limit }),
        ...(plan.streams && { streamTo: "_part" }),
        ...(plan.withSecret && { headers: { authorization: ctx.secret("token") } }),
        replyTo: "_reply",
        context: tag,
      });
      if (cancelAfterMs !== null) ctx.send(`${ctx.program}/_cancel`, tag, { delayMs: cancelAfterMs });
    },
    _cancel: (ctx, tag: number) => ctx.cancel(String(tag)),
    _part: (ctx, { context, attempt, text }: HttpPart<number>) =>
      hear(ctx, context, { part: { attempt, text } }),
    _reply(ctx, reply: HttpReply<number>) {
      const { context, attempts } = reply;
      const seqs = ctx.event.seq - ctx.get(`seqs/${context}`);
      if (!reply.error && reply.withheld) return hear(ctx, context, { withheld: { attempts, seqs } });
      if (!reply.error) return hear(ctx, context, { answer: { attempts, body: reply.body } });
      hear(ctx, context, {
        error: { attempts, code: reply.error.code, mayHaveArrived: reply.mayHaveArrived },
      });
    },
  },
});
