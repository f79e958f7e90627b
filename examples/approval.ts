// An approval flow across spaces. It asks an approver, reminds them until they decide, and has the
// ledger in another space pay. Every step happens exactly once, with no client connected.
import { type HandlerContext, program, type Reply } from "tidewell";

type Config = {
  /** The address of the approver's inbox. */
  approver: string;
  /** The address that pays. */
  ledger: string;
  remindAfterMs: number;
};
export type Expense = {
  amount: number;
  purpose: string;
  state: "waiting" | "declined" | "paying" | "paid" | "unpaid";
  reminders: number;
};
type Ctx = HandlerContext<Config>;

const MOST_REMINDERS = 3;

function load(ctx: Ctx, id: string): Expense {
  return ctx.get<Expense>(`expenses/${id}`) ?? ctx.reject("no_such_expense", { id });
}

function save(ctx: Ctx, id: string, expense: Expense) {
  ctx.set(`expenses/${id}`, expense);
  return expense.state;
}

function ask(ctx: Ctx, id: string, { amount, purpose, reminders }: Expense) {
  const text = `${reminders > 0 ? "Reminder: " : ""}${amount} for ${purpose} awaits your approval`;
  ctx.send(ctx.config.approver, { text });
  if (reminders < MOST_REMINDERS) {
    const delayMs = ctx.config.remindAfterMs * 2 ** reminders;
    ctx.send(`${ctx.program}/_remind`, { id }, { delayMs, key: id });
  }
}

export default program({
  on: {
    submit(ctx: Ctx, { id, amount, purpose }: { id: string; amount: number; purpose: string }) {
      if (ctx.get(`expenses/${id}`)) ctx.reject("already_submitted", { id });
      const expense: Expense = { amount, purpose, state: "waiting", reminders: 0 };
      ask(ctx, id, expense);
      return save(ctx, id, expense);
    },

    // Give only approvers a token that may post to this stream.
    decide(ctx: Ctx, { id, approve }: { id: string; approve: boolean }) {
      const expense = load(ctx, id);
      // The ledger's error is final, so an unpaid expense can safely be approved again.
      const { state } = expense;
      if (state !== "waiting" && state !== "unpaid") ctx.reject("already_decided", { state });
      ctx.cancel(id);
      if (approve) ctx.send(ctx.config.ledger, { amount: expense.amount }, { replyTo: "_paid", context: id });
      return save(ctx, id, { ...expense, state: approve ? "paying" : "declined" });
    },

    _remind(ctx: Ctx, { id }: { id: string }) {
      const expense = load(ctx, id);
      // It may have fallen due just before the decision was accepted.
      if (expense.state !== "waiting") return;
      expense.reminders += 1;
      ask(ctx, id, expense);
      save(ctx, id, expense);
    },

    _paid(ctx: Ctx, { context: id, error }: Reply<number, string>) {
      save(ctx, id, { ...load(ctx, id), state: error ? "unpaid" : "paid" });
    },
  },
  indexes: {
    byState: { prefix: "expenses/", key: (expense: Expense) => [expense.state] },
  },
  derive: {
    waiting: (ctx) => ctx.index("byState").count(["waiting"]),
  },
});
