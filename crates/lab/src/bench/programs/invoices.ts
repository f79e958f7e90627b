// Validates an order, sums it exactly, and renders its invoice, each with a common package.
import { addDays, format, parseISO } from "date-fns";
import { Decimal } from "decimal.js";
import { orderBy, startCase } from "lodash-es";
import { marked } from "marked";
import { type HandlerContext, program } from "tidewell";
import * as z from "zod";

type Ledger = { count: number; digest: number; last?: string };

const Order = z.object({
  token: z.number().int(),
  email: z.email(),
  placedAt: z.iso.datetime(),
  lines: z.array(
    z.object({
      item: z.string().regex(/^[a-z]+(-[a-z]+)*$/),
      count: z.number().int().positive(),
      price: z.string().regex(/^\d+\.\d\d$/),
    }),
  ),
});

function render({ email, placedAt, lines }: z.infer<typeof Order>): string {
  const sums = lines.map((line) => ({ ...line, sum: new Decimal(line.price).times(line.count) }));
  const total = Decimal.sum(...sums.map((line) => line.sum));
  const rows = orderBy(sums, "item").map(
    (it) => `- ${it.count} *${startCase(it.item)}*: ${it.sum.toFixed(2)}`,
  );
  const due = format(addDays(parseISO(placedAt), 14), "d MMMM yyyy");
  const text = [`# Invoice for \`${email}\``, rows.join("\n"), `Pay **${total.toFixed(2)}** by ${due}.`];
  return marked.parse(text.join("\n\n"), { async: false });
}

export default program({
  on: {
    order(ctx: HandlerContext, payload: unknown) {
      const ledger = ctx.get<Ledger>("ledger");
      if (!ledger) throw new Error("the ledger is missing");
      const order = Order.safeParse(payload);
      const last = order.success ? render(order.data) : `Check ${order.error.issues[0]?.path.join(".")}`;
      let hash = (payload as { token: number }).token;
      for (let at = 0; at < last.length; at++) hash = (hash + Math.imul(last.charCodeAt(at), at + 1)) >>> 0;
      const chain = { count: ledger.count + 1, digest: (Math.imul(ledger.digest, 16777619) + hash) >>> 0 };
      ctx.set("ledger", { ...chain, last });
      return chain;
    },
  },
});
