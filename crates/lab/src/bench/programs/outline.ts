// Sums up a tree of pages. Each level is known only from the one above, and some pages are absent.
import { type HandlerContext, program } from "tidewell";

type Page = { stamp: number; children: string[] };
type Root = { count: number; digest: number; children: string[] };

export default program({
  on: {
    refresh(ctx: HandlerContext<{ doc: string }>, { token }: { token: number }) {
      const root = ctx.get<Root>(ctx.config.doc);
      if (!root) throw new Error(`${ctx.config.doc} is missing`);
      let sum = 0;
      let level = root.children;
      while (level.length > 0) {
        const pages = ctx.getMany<Page>(level);
        for (const page of pages) sum += page ? page.stamp : 1;
        level = pages.flatMap((page) => page?.children ?? []);
      }
      root.count += 1;
      root.digest = (Math.imul(root.digest, 16777619) + token + sum) >>> 0;
      ctx.set(ctx.config.doc, root);
      return { count: root.count, digest: root.digest };
    },
  },
});
