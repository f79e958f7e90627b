import { program } from "tidewell";

export default program({
  on: {
    add(ctx) {
      const count = Number(ctx.get("count") ?? 0) + 1;
      ctx.set("count", count);
      return count;
    },
  },
});
