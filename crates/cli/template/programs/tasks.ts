// Runs on the cluster. Each handler commits exactly once, whether or not a page is open.
import { type HandlerContext, program } from "tidewell";

export type Task = { title: string; done: boolean; addedBy: string };
/** From tidewell.json. */
type Config = { maxOpen: number };

export default program({
  on: {
    add(ctx: HandlerContext<Config>, { title }: { title: string }) {
      if (typeof title !== "string" || !title.trim()) ctx.reject("empty_title");
      if (ctx.get(`@${ctx.program}/open`) >= ctx.config.maxOpen) ctx.reject("too_many_open");
      const { source } = ctx.event;
      const id = newId(ctx);
      ctx.set<Task>(id, { title, done: false, addedBy: source.kind === "user" ? source.user : source.kind });
      console.log("added", title);
      return id;
    },

    setDone(ctx, { id, done }: { id: string; done: boolean }) {
      const task = id.startsWith("tasks/") ? ctx.get<Task>(id) : undefined;
      ctx.set<Task>(id, { ...(task ?? ctx.reject("no_such_task")), done });
    },
  },

  // With this, counting takes no longer for a million tasks than for ten.
  indexes: {
    byDone: { prefix: "tasks/", key: (task: Task) => [task.done] },
  },

  derive: {
    open: (ctx) => ctx.index("byDone").count([false]),
  },
});

/** The number lists tasks in the order in which they were added. The UUID keeps apart those of two spaces. */
function newId(ctx: HandlerContext): string {
  const [last] = ctx.list("tasks/", { reverse: true, limit: 1 });
  const number = Number(last?.id.match(/^tasks\/(\d+)/)?.[1] ?? 0) + 1;
  return `tasks/${String(number).padStart(12, "0")}-${crypto.randomUUID()}`;
}
