// Sums up what other spaces' tallies send, and leaves a receipt when asked to.
import { type HandlerContext, program } from "tidewell";

type Inbox = { count: number; digest: number };

export default program({
  on: {
    notify(ctx: HandlerContext<{ doc: string }>, { token, receipt }: { token: number; receipt?: string }) {
      const inbox = ctx.get<Inbox>(ctx.config.doc);
      if (!inbox) throw new Error(`${ctx.config.doc} is missing`);
      inbox.count += 1;
      inbox.digest = (inbox.digest + token) >>> 0;
      ctx.set(ctx.config.doc, inbox);
      if (receipt) ctx.set(receipt, token);
    },
  },
});
