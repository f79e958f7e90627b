// A purchase that needs approval. It reserves the goods, waits for a decision, and then pays. If nobody decides
// in time, or a step fails, it undoes the steps before, the last one first.
import { type HandlerContext, type HttpReply, program } from "tidewell";

type Config = { warehouse: string; payments: string; decideWithinMs: number };
type Undo = "void" | "release";
export type Purchase = {
  item: string;
  cents: number;
  state: "reserving" | "waiting" | "paying" | "paid" | "undoing" | "undone" | "stuck";
  /** What would undo all that may have happened, in order. */
  undo: Undo[];
  why?: string;
};
type Ctx = HandlerContext<Config>;

const BRIEFLY = { attempts: 3, forMs: 30_000 };
const PAYMENTS = { name: "payments", perSecond: 10 };

const load = (ctx: Ctx, id: string): Purchase =>
  ctx.get<Purchase>(`purchases/${id}`) ?? ctx.reject("no_such_purchase", { id });

function save(ctx: Ctx, id: string, purchase: Purchase) {
  ctx.set(`purchases/${id}`, purchase);
  return purchase.state;
}

const hasWorked = (reply: HttpReply): boolean => !reply.error && reply.status >= 200 && reply.status < 300;
const faultOf = (reply: HttpReply): string =>
  reply.error ? reply.error.message : `the server answered ${reply.status}`;

/** An attempt that failed may have taken effect all the same, even if a later one was refused. */
const mayHaveWorked = (reply: HttpReply): boolean =>
  reply.error ? reply.mayHaveArrived : hasWorked(reply) || reply.attempts !== 1;

/** Its requests are tried for a day. The services must accept them also for what they have never had. */
function undoNext(ctx: Ctx, id: string, purchase: Purchase) {
  const [step] = purchase.undo;
  const options = { body: { id }, retry: { forMs: 86_400_000 }, replyTo: "_undone", context: id };
  if (step === "void") ctx.request(`${ctx.config.payments}/void`, { ...options, limit: PAYMENTS });
  if (step === "release") ctx.request(`${ctx.config.warehouse}/release`, options);
  return save(ctx, id, { ...purchase, state: step ? "undoing" : "undone" });
}

export default program({
  on: {
    submit(ctx: Ctx, { id, item, cents }: { id: string; item: string; cents: number }) {
      if (ctx.get(`purchases/${id}`)) ctx.reject("already_submitted", { id });
      const options = { body: { id, item }, retry: BRIEFLY, replyTo: "_reserved", context: id };
      ctx.request(`${ctx.config.warehouse}/reserve`, options);
      return save(ctx, id, { item, cents, state: "reserving", undo: [] });
    },

    _reserved(ctx: Ctx, reply: HttpReply<string>) {
      const id = reply.context;
      const purchase: Purchase = { ...load(ctx, id), undo: mayHaveWorked(reply) ? ["release"] : [] };
      if (!hasWorked(reply)) return undoNext(ctx, id, { ...purchase, why: faultOf(reply) });
      ctx.send(`${ctx.program}/_expire`, id, { delayMs: ctx.config.decideWithinMs, key: id });
      return save(ctx, id, { ...purchase, state: "waiting" });
    },

    // Give only approvers a token that may post to this stream.
    decide(ctx: Ctx, { id, approve }: { id: string; approve: boolean }) {
      const purchase = load(ctx, id);
      if (purchase.state !== "waiting") ctx.reject("not_waiting", { state: purchase.state });
      ctx.cancel(id);
      if (!approve) return undoNext(ctx, id, { ...purchase, why: "declined" });
      const options = { retry: BRIEFLY, limit: PAYMENTS, replyTo: "_charged", context: id };
      ctx.request(`${ctx.config.payments}/charge`, { ...options, body: { id, cents: purchase.cents } });
      return save(ctx, id, { ...purchase, state: "paying" });
    },

    _expire(ctx: Ctx, id: string) {
      const purchase = load(ctx, id);
      // It may have fallen due just before the decision was accepted.
      if (purchase.state === "waiting") undoNext(ctx, id, { ...purchase, why: "nobody decided in time" });
    },

    _charged(ctx: Ctx, reply: HttpReply<string>) {
      const [id, purchase] = [reply.context, load(ctx, reply.context)];
      if (hasWorked(reply)) return save(ctx, id, { ...purchase, state: "paid", undo: [] });
      if (mayHaveWorked(reply)) purchase.undo.unshift("void");
      return undoNext(ctx, id, { ...purchase, why: faultOf(reply) });
    },

    _undone(ctx: Ctx, reply: HttpReply<string>) {
      const [id, purchase] = [reply.context, load(ctx, reply.context)];
      if (!hasWorked(reply)) return save(ctx, id, { ...purchase, state: "stuck", why: faultOf(reply) });
      return undoNext(ctx, id, { ...purchase, undo: purchase.undo.slice(1) });
    },
  },
});
