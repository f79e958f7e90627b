import { program } from "tidewell";

type Rung = { count: number; sum: number; early: number; latestMs: number };

export default program({
  on: {
    arm(ctx, { count, first, spanMs, salt }: { count: number; first: number; spanMs: number; salt: number }) {
      for (let number = 0; number < count; number++) {
        const due = first + (((salt + number) * 7919) % spanMs);
        const delayMs = Math.max(1, due - Date.now());
        ctx.send("alarms/_ring", { due, number }, { delayMs, key: `alarm-${number}` });
      }
    },
    _ring(ctx, { due, number }: { due: number; number: number }) {
      const rung = ctx.get<Rung>("rung") ?? { count: 0, sum: 0, early: 0, latestMs: 0 };
      ctx.set("rung", {
        count: rung.count + 1,
        sum: rung.sum + number * number,
        early: rung.early + Number(Date.now() < due),
        latestMs: Math.max(rung.latestMs, Date.now() - due),
      });
    },
  },
});
