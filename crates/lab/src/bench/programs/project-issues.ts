// Issues in three indexes. Each has a reminder, and its assignee is told in another space, which replies.
import { type HandlerContext, program } from "tidewell";

type Chain = { count: number; digest: number };
type Fields = { title: string; assignee: string; priority: number; points: number; labels: string[] };
type Issue = Fields & { revision: number; reminders: number };
type Change = { token: number; id: string; assignee: string; label: string; delayMs: number };

function chainAt(ctx: HandlerContext, id: string): Chain {
  const chain = ctx.get<Chain>(id);
  if (!chain) throw new Error(`${id} is missing`);
  return chain;
}

// What the user's screen would show next, as one number.
function overview(ctx: HandlerContext, { assignee, label }: Change): number {
  const mine = ctx.index("byAssignee");
  const urgent = mine.list<Issue>([assignee], { limit: 3 }).map(({ value }) => value.revision);
  const figures = [
    mine.count([assignee]),
    mine.sum([assignee]),
    ctx.index("byLabel").count([label]),
    ...urgent,
  ];
  return figures.reduce((sum, figure) => (Math.imul(sum, 1009) + figure) >>> 0, 0);
}

function change(ctx: HandlerContext, event: Change, next: (old?: Issue) => Fields | undefined) {
  const { token, id, delayMs } = event;
  const [old, chain] = [ctx.get<Issue>(id), chainAt(ctx, "chains/issues")];
  const fields = next(old);
  const revision = ++chain.count;
  if (fields) {
    ctx.set<Issue>(id, { ...fields, revision, reminders: 0 });
    ctx.send("issues/_remind", { id, revision }, { delayMs, key: id });
  } else {
    ctx.delete(id);
    ctx.cancel(id);
  }
  chain.digest =
    (Math.imul(chain.digest, 16777619) + token + (old?.revision ?? 0) + overview(ctx, event)) >>> 0;
  ctx.set("chains/issues", chain);
  return { ...chain, timing: { acceptedMs: ctx.event.acceptedAt >>> 0, fired: old?.reminders ?? 0 } };
}

export default program({
  indexes: {
    byAssignee: {
      prefix: "issues/",
      key: (issue: Issue) => [issue.assignee, issue.priority],
      sum: (issue: Issue) => issue.points,
    },
    byLabel: { prefix: "issues/", key: (issue: Issue) => [issue.labels[0]] },
    waiting: { prefix: "issues/", key: (issue: Issue) => (issue.reminders ? undefined : [issue.priority]) },
  },
  on: {
    file: (ctx, event: Change & { issue: Fields }) => change(ctx, event, () => event.issue),
    close: (ctx, event: Change) => change(ctx, event, () => undefined),
    assign(ctx, event: Change & { notify: string; receipt?: string }) {
      const result = change(ctx, event, (old) => old && { ...old, assignee: event.assignee });
      const note = { token: result.digest, title: `${event.id} is yours`, receipt: event.receipt };
      ctx.send(event.notify, note, { replyTo: "_told", context: event.token });
      return result;
    },
    _remind(ctx, { id, revision }: { id: string; revision: number }) {
      const [issue, late] = [ctx.get<Issue>(id), `log/late/${revision}`];
      if (issue?.revision === revision) ctx.set(id, { ...issue, reminders: issue.reminders + 1 });
      else ctx.set(late, (ctx.get<number>(late) ?? 0) + 1);
    },
    _told(ctx, { context, result }: { context: number; result: number }) {
      const { count, digest } = chainAt(ctx, "replies");
      ctx.set("replies", { count: count + 1, digest: (digest + (context ^ result)) >>> 0 });
    },
  },
  derive: { waiting: (ctx) => ctx.index("waiting").count() },
  query: {
    audit(ctx) {
      const rows = (name: string) => ctx.index(name).list();
      const [byAssignee, byLabel] = ["byAssignee", "byLabel"].map((name) =>
        rows(name).map((row) => [row.key, row.id]),
      );
      return {
        byAssignee,
        byLabel,
        points: ctx.index("byAssignee").sum(),
        labels: ctx.index("byLabel").count(),
      };
    },
  },
});
