// The indexes and queries of an issue tracker.
import { type IndexDefinition, program, type QueryContext } from "tidewell";

// The benchmark sets these at each deploy.
const INDEXES = 3;
const RELEASE = 0;
const COSTLY_STEPS = 0;

type Field = "owner" | "reviewer" | "project";
type Issue = Record<Field, number> & { open: boolean; rank: number };

const fields = (["owner", "reviewer", "project"] as Field[]).slice(0, INDEXES);

const by = (field: Field): IndexDefinition<Issue> => ({
  prefix: "issues/",
  version: 1,
  key: (issue: Issue) => [issue[field], issue.open, issue.rank],
});

const latest = (ctx: QueryContext, field: Field, value: number): Issue[] =>
  ctx
    .index(field)
    .list<Issue>([value, true], { limit: 5, reverse: true })
    .map((entry) => entry.value);

export default program({
  indexes: Object.fromEntries(fields.map((field) => [field, by(field)])),
  query: {
    mine(ctx) {
      const user = Number(ctx.user);
      let steps = user % 100 === 1 ? COSTLY_STEPS : 0;
      while (steps > 0) steps--;
      return [...latest(ctx, "owner", user), ...latest(ctx, "reviewer", user)];
    },
    news: (ctx) => latest(ctx, "project", 0),
    counts: (ctx) => [RELEASE, fields.map((field) => ctx.index(field).count())],
  },
});
