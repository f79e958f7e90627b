// An issue tracker: a list in pages, a search by words, and issues that wake by themselves.
import { type HandlerContext, type Key, type Page, program } from "tidewell";

const STATES = ["open", "snoozed", "done"] as const;
const MOST_FOUND = 30;
const SEARCHED_AT_ONCE = 200;

export type State = (typeof STATES)[number];
export type Issue = { number: number; title: string; author: string; state: State; votes: number };
type Config = { snoozeMs: number };

export default program({
  on: {
    // The page makes the id, so that its row keeps it when the issue has been stored.
    add(ctx, { id, title }: { id: string; title: string }) {
      if (!/^issues\/[\w-]{1,64}$/.test(id) || ctx.get(id)) ctx.reject("bad_id");
      if (typeof title !== "string" || !title.trim()) ctx.reject("empty_title");
      if (title.length > 120) ctx.reject("title_too_long");
      const [number, { source }] = [(ctx.get<number>("last-issue") ?? 0) + 1, ctx.event];
      const author = source.kind === "user" ? source.user : source.kind;
      ctx.set("last-issue", number);
      ctx.set<Issue>(id, { number, title, author, state: "open", votes: 0 });
      return number;
    },

    vote(ctx, { id }: { id: string }) {
      const issue = issueAt(ctx, id);
      ctx.set<Issue>(id, { ...issue, votes: issue.votes + 1 });
    },

    move(ctx: HandlerContext<Config>, { id, state }: { id: string; state: State }) {
      if (!STATES.includes(state)) ctx.reject("no_such_state");
      ctx.set<Issue>(id, { ...issueAt(ctx, id), state });
      if (state === "snoozed")
        ctx.send(`${ctx.program}/move`, { id, state: "open" }, { delayMs: ctx.config.snoozeMs, key: id });
      else ctx.cancel(id);
    },
  },

  indexes: {
    byState: { prefix: "issues/", key: (issue: Issue) => [issue.state, issue.number] },
    byWord: {
      prefix: "issues/",
      keys: (issue: Issue) => wordsOf(issue.title).map((word) => [word, -issue.number]),
    },
  },

  derive: {
    counts(ctx): Record<State, number> {
      const count = (state: State) => ctx.index("byState").count([state]);
      return { open: count("open"), snoozed: count("snoozed"), done: count("done") };
    },
  },

  query: {
    list: (ctx, { state, page }: { state: State; page: Page }) =>
      ctx
        .index("byState")
        .list<Issue>([state], { ...page, reverse: true })
        .map(rowOf),

    /** Each word of `text` must begin one of the title's. The index finds those for the longest. */
    search(ctx, { text }: { text: string }) {
      const [longest, ...others] = wordsOf(text).sort((a, b) => b.length - a.length);
      const hasOthers = ({ title }: Issue) =>
        others.every((start) => wordsOf(title).some((word) => word.startsWith(start)));
      const found = new Map<string, ReturnType<typeof rowOf>>();
      for (let after: Page["after"]; longest && found.size <= MOST_FOUND; ) {
        const entries = ctx
          .index("byWord")
          .list<Issue>([], { startsWith: longest, after, limit: SEARCHED_AT_ONCE });
        for (const entry of entries) if (hasOthers(entry.value)) found.set(entry.id, rowOf(entry));
        if (entries.length < SEARCHED_AT_ONCE) break;
        after = entries.at(-1);
      }
      const rows = [...found.values()].sort((a, b) => b.number - a.number);
      return { rows: rows.slice(0, MOST_FOUND), hasMore: rows.length > MOST_FOUND };
    },
  },
});

const rowOf = ({ id, key, value }: { id: string; key: Key; value: Issue }) => ({ ...value, id, key });

const wordsOf = (text: string): string[] => text.toLowerCase().match(/[\p{L}\p{M}\p{N}]+/gu) ?? [];

function issueAt(ctx: HandlerContext, id: string): Issue {
  return (`${id}`.startsWith("issues/") && ctx.get<Issue>(id)) || ctx.reject("no_such_issue");
}
