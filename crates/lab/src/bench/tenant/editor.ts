// Changes one issue, and returns how often it has been changed.
import { program } from "tidewell";

export default program({
  on: {
    edit(ctx, { id, ...fields }: { id: string; rank: number; owner?: number }) {
      const issue = ctx.get<{ revision: number }>(id);
      if (!issue) throw new Error(`${id} is missing`);
      ctx.set(id, { ...issue, ...fields, revision: issue.revision + 1 });
      return issue.revision + 1;
    },
  },
});
