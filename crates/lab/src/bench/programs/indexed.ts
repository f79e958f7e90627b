// A count and a sum over a growing number of documents.
import { program } from "tidewell";

type Issue = { team: number; open: boolean; points: number };

export default program({
  indexes: {
    byTeam: {
      prefix: "issues/",
      key: (issue: Issue) => [issue.team, issue.open],
      sum: (issue: Issue) => issue.points,
    },
  },
  on: {
    raise(ctx, ids: string[]) {
      const issues = ctx.getMany<Issue>(ids);
      ids.forEach((id, at) => void ctx.set(id, { ...issues[at], points: (issues[at]?.points ?? 0) + 1 }));
    },
    add: (ctx, id: string) => ctx.set<Issue>(id, { team: 0, open: true, points: 1 }),
    page: (ctx) => ctx.index("byTeam").list([3], { limit: 10, reverse: true }).length,
  },
  derive: {
    totals: (ctx) => [ctx.index("byTeam").count(), ctx.index("byTeam").sum()],
  },
});
