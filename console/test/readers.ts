// Derived values whose inputs are hard to draw.
import { program } from "tidewell";

const ids = (prefix: string, length: number) => Array.from({ length }, (_, n) => `${prefix}${n}`);

export default program({
  derive: {
    first: (ctx) => ctx.list("stock/", { limit: 2 }).length,
    later: (ctx) => ctx.list("stock/", { after: "stock/c" }).length,
    several: (ctx) => ctx.getMany([...ids("few/", 12), "@readers/first"]).length,
    wide: (ctx) => ctx.getMany([...ids("many/", 60), "@readers/later"]).length,
  },
});
