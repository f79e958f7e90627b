// An inbox with an unread count that is never out of step with its messages.
import { type Context, program } from "tidewell";

export type Message = { from: string; text: string; read: boolean };

const prefix = (ctx: Context) => `${ctx.program}/messages/`;

/** The number lists messages in order of arrival. The UUID keeps apart those of two spaces. */
function newId(ctx: Context): string {
  const [last] = ctx.list(prefix(ctx), { reverse: true, limit: 1 });
  const number = Number(last?.id.slice(prefix(ctx).length).match(/^\d+/)?.[0] ?? 0) + 1;
  return `${prefix(ctx)}${String(number).padStart(12, "0")}-${crypto.randomUUID()}`;
}

export default program({
  on: {
    notify(ctx, { text }: { text: string }) {
      const { source } = ctx.event;
      const from = "user" in source ? source.user : "space" in source ? source.space : source.kind;
      const id = newId(ctx);
      ctx.set<Message>(id, { from, text, read: false });
      return id;
    },
    markRead(ctx, { id }: { id: string }) {
      const message = id.startsWith(prefix(ctx)) ? ctx.get<Message>(id) : undefined;
      if (!message) return ctx.reject("no_such_message", { id });
      ctx.set<Message>(id, { ...message, read: true });
    },
  },
  derive: {
    unread: (ctx) => ctx.list<Message>(prefix(ctx)).filter(({ value }) => !value.read).length,
  },
});
