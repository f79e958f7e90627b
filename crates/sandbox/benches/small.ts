// About 2 KB: three reads, one write and one effect.
import { type Context, program } from "tidewell";

const VARIANT = 0;
const STATES = ["draft", "submitted", "approved", "refused", "paid"] as const;
type State = (typeof STATES)[number];
type Request = { count: number; digest: number; state?: State; title: string; notes: Note[] };
type Note = { author: string; text: string; done: boolean; votes: number };

function mix(digest: number, token: number): number {
  return (Math.imul(digest, 16777619) + token + VARIANT) >>> 0;
}

function nextState(state: State | undefined, amount: number, limit: number): State {
  if (state === undefined || state === "paid" || state === "refused") return "draft";
  if (state === "submitted" && amount > limit) return "refused";
  return STATES[STATES.indexOf(state) + 1] as State;
}

function load(ctx: Context, id: string): Request {
  const found = ctx.get(id);
  if (!found) throw new Error(`${id} is missing`);
  return found;
}

export default program({
  on: {
    small(ctx, { token, amount, user }: { token: number; amount: number; user: string }) {
      const request = load(ctx, ctx.config.doc);
      const policy = load(ctx, "policy");
      const person = load(ctx, `people/${user}`);
      request.count += 1;
      request.digest = mix(request.digest, token + person.count);
      request.state = nextState(request.state, amount, policy.count);
      ctx.set(ctx.config.doc, request);
      ctx.send("ops/inbox/notify", { title: request.title, state: request.state, by: user });
      return { count: request.count, digest: request.digest };
    },
    touch(ctx, { token }: { token: number }) {
      const board = load(ctx, "board");
      board.count += 1;
      board.digest = mix(board.digest, token);
      ctx.set("board", board);
    },
    edit(ctx, { token }: { token: number }) {
      const board = load(ctx, "board");
      (board.notes[token % board.notes.length] as Note).votes += 1;
      ctx.set("board", board);
    },
    review(ctx) {
      const board = load(ctx, "board");
      let sum = 0;
      for (const note of board.notes) sum += note.author.length + note.text.charCodeAt(0) + note.votes;
      board.digest = mix(board.digest, sum);
      ctx.set("board", board);
    },
    compute() {
      let digest = 0;
      for (let i = 0; i < 10_000; i++) digest = mix(digest, i);
      return digest;
    },
  },
  derive: {
    total: (ctx) => ctx.get(ctx.config.doc)?.count ?? 0,
  },
});
