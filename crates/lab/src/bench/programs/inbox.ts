// An inbox: two reads, two writes and one derived value.
import { type Context, type HandlerContext, program } from "tidewell";

// Each of the workload's sources has its own, so that running the wrong one shows.
const SALT = 0;

type Config = { doc: string };
type Inbox = { count: number; digest: number };
type Message = { id: string; token: number; about: string; text: string };

export default program({
  on: {
    deliver(ctx: HandlerContext<Config>, { id, token, about, text }: Message) {
      const inbox = ctx.get<Inbox>(ctx.config.doc);
      const subject = ctx.get<{ stamp: number }>(about);
      if (!inbox || !subject) throw new Error(`${ctx.config.doc} or ${about} is missing`);
      inbox.count += 1;
      inbox.digest = (Math.imul(inbox.digest, 16777619) + token + subject.stamp + SALT) >>> 0;
      ctx.set(ctx.config.doc, inbox);
      ctx.set(`log/${id}`, { count: inbox.count, digest: inbox.digest, text });
      return { count: inbox.count, digest: inbox.digest };
    },
  },
  derive: {
    total: (ctx: Context<Config>) => ctx.get<Inbox>(ctx.config.doc)?.count ?? 0,
  },
});
