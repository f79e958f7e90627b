// Follows the issues and the first board, and takes what other spaces send.
import { type HandlerContext, program } from "tidewell";

type Chain = { count: number; digest: number };
type Revised = { revision: number };

function follow(
  ctx: HandlerContext,
  { id, before, after }: { id: string; before?: Revised; after?: Revised },
) {
  // Loading writes revision 0, and a reminder keeps the revision.
  if (after?.revision === 0 || after?.revision === before?.revision) return;
  const activity = ctx.get<Record<string, Chain>>("activity") ?? {};
  const { count, digest } = activity[id] ?? { count: 0, digest: 0 };
  const step = Math.imul(before?.revision ?? -1, 1009) + (after?.revision ?? -1);
  activity[id] = { count: count + 1, digest: (Math.imul(digest, 16777619) + step) >>> 0 };
  ctx.set("activity", activity);
}

export default program({
  onChange: { "issues/": follow, "boards/0": follow },
  on: {
    notify(ctx, { token, receipt }: { token: number; receipt?: string }) {
      const inbox = ctx.get<Chain>("inbox");
      if (!inbox) throw new Error("the inbox is missing");
      ctx.set("inbox", { count: inbox.count + 1, digest: (inbox.digest + token) >>> 0 });
      if (receipt) ctx.set(receipt, token);
      return ~token >>> 0;
    },
  },
});
