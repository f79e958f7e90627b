// An inbox with an unread count that is never out of step with its messages.
import { type Context, program } from "tidewell";

export type Message = { from: string; text: string; read: boolean };

const prefix = (ctx: Context) => `${ctx.program}/messages/`;

export default program({
  on: {
    notify(ctx, { text }: { text: string }) {
      const { source, seq } = ctx.event;
      const from = "user" in source ? source.user : "space" in source ? source.space : source.kind;
      // Padded, so that a listing is in order of arrival.
      const id = prefix(ctx) + String(seq).padStart(12, "0");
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
