// Checked by tsc alone: each marked line must be a type error, and no other.
import { type HandlerContext, program } from "tidewell";

const typed = program({
  on: {
    untyped: (ctx, payload) => ctx.get(ctx.config.doc).count + payload.by,
    add(ctx: HandlerContext<{ doc: string }>, { by }: { by: number }) {
      // @ts-expect-error: not in the config
      ctx.config.other;
      // @ts-expect-error: it may be absent
      ctx.get<{ count: number }>(ctx.config.doc).count;
      ctx.request(ctx.secret("url"), { headers: { authorization: ctx.secret("token") } });
      // @ts-expect-error: a secret is not text
      ctx.get(ctx.secret("url"));
      return by;
    },
  },
  // @ts-expect-error: derived values cannot write
  derive: { even: (ctx) => ctx.set("a", 1) },
  onChange: { "tasks/": (ctx, { id, after }) => ctx.set(`copies/${id}`, after) },
});

export const result: ReturnType<typeof typed.on.add> = 1;
// @ts-expect-error: a handler's result keeps its type
export const wrongResult: ReturnType<typeof typed.on.add> = "1";

// @ts-expect-error: a key is an array
program({ indexes: { byName: { prefix: "users/", key: (user: { name: string }) => user.name } } });

program({ indexes: { byTag: { prefix: "notes/", keys: (note: { tags: string[] }) => note.tags } } });
// @ts-expect-error: one string is no list of keys
program({ indexes: { byTag: { prefix: "notes/", keys: (note: { tag: string }) => note.tag } } });
// @ts-expect-error: either of the two
program({ indexes: { byTag: { prefix: "notes/", key: () => [], keys: () => [] } } });

// @ts-expect-error: a misspelt section
program({ on: {}, derived: {} });
