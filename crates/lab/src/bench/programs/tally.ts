// Rewrites its document, and sometimes tells an inbox in another space.
import { type HandlerContext, program } from "tidewell";

type Tally = { count: number; digest: number };
type Add = { token: number; notify?: string; receipt?: string };

export default program({
  on: {
    add(ctx: HandlerContext<{ doc: string }>, { token, notify, receipt }: Add) {
      const tally = ctx.get<Tally>(ctx.config.doc);
      if (!tally) throw new Error(`${ctx.config.doc} is missing`);
      tally.count += 1;
      tally.digest = (Math.imul(tally.digest, 16777619) + token) >>> 0;
      ctx.set(ctx.config.doc, tally);
      if (notify) ctx.send(notify, { token: tally.digest, receipt });
      return { count: tally.count, digest: tally.digest };
    },
  },
});
