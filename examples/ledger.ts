// The other end of the approval flow. Only programs in its `acceptFrom` can reach `_pay`.
import { program } from "tidewell";

export default program({
  on: {
    _pay(ctx, { amount }: { amount: number }) {
      const budget = ctx.get<number>("budget") ?? 0;
      if (!(amount > 0 && amount <= budget)) ctx.reject("not_payable", { amount, budget });
      ctx.set("budget", budget - amount);
      return budget - amount;
    },
  },
});
