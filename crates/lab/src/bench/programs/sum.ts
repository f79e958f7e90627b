// A derived value: a constant, plus one document or all those under a prefix.
import { type Context, program } from "tidewell";

type Config = { plus: number; id?: string; prefix?: string };
type Term = number | { n: number };

const amount = (term: Term = 0) => (typeof term === "number" ? term : term.n);

export default program({
  derive: {
    value(ctx: Context<Config>) {
      const { plus, id, prefix = "" } = ctx.config;
      if (id) return plus + amount(ctx.get<Term>(id));
      return ctx.list<Term>(prefix).reduce((sum, { value }) => sum + amount(value), plus);
    },
  },
});
