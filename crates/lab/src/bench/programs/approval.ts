// An approval flow: five reads, two of them found through earlier ones; two writes; two effects.
import { type HandlerContext, program } from "tidewell";

// Each of the workload's sources has its own, so that running the wrong one shows.
const SALT = 0;

type Config = { doc: string; policy: string };
type Flow = { count: number; digest: number };
type Owned = { stamp: number; owner: string };
type Decision = { id: string; token: number; about: string; text: string; notify: string[] };

function need<T>(ctx: HandlerContext<Config>, id: string): T {
  const value = ctx.get<T>(id);
  if (value === undefined) throw new Error(`${id} is missing`);
  return value;
}

export default program({
  on: {
    decide(ctx: HandlerContext<Config>, { id, token, about, text, notify }: Decision) {
      const flow = need<Flow>(ctx, ctx.config.doc);
      const policy = need<Owned>(ctx, ctx.config.policy);
      const subject = need<Owned>(ctx, about);
      const approver = need<Owned>(ctx, policy.owner);
      const author = need<Owned>(ctx, subject.owner);

      const stamps = policy.stamp + subject.stamp + approver.stamp + author.stamp;
      flow.count += 1;
      flow.digest = (Math.imul(flow.digest, 16777619) + token + stamps + SALT) >>> 0;
      ctx.set(ctx.config.doc, flow);
      ctx.set(`log/${id}`, { count: flow.count, digest: flow.digest, text });
      notify.forEach((address, index) => {
        ctx.send(address, { id: `${id}.${index}`, token: flow.digest, about: `shared/${token % 4}`, text });
      });
      return { count: flow.count, digest: flow.digest };
    },
  },
});
