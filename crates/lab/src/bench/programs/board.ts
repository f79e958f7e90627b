// One of many programs that edit the same document, in ways that do not commute.
import { type HandlerContext, program } from "tidewell";

type Note = { kind: string; state: string; text: string };
type Board = { count: number; digest: number; title: string; notes: Note[] };

function edit(ctx: HandlerContext, input: (board: Board) => number) {
  const board = ctx.get<Board>("board");
  if (!board) throw new Error("the board is missing");
  board.count += 1;
  board.digest = (Math.imul(board.digest, 16777619) + input(board)) >>> 0;
  ctx.set("board", board);
  return { count: board.count, digest: board.digest };
}

function weigh(board: Board): number {
  let weight = board.title.length;
  for (const { kind, state, text } of board.notes) {
    weight += kind.length + state.length + text.length + text.charCodeAt(0);
  }
  return weight;
}

export default program({
  on: {
    touch: (ctx, { token }: { token: number }) => edit(ctx, () => token),
    review: (ctx, { token }: { token: number }) => edit(ctx, (board) => token + weigh(board)),
  },
});
