// Inserts, deletes, moves and rewrites the cards of boards, each of which is one document.
import { type HandlerContext, program } from "tidewell";

type Chain = { count: number; digest: number };
type Card = { id: string; column: string; text: string };
type Board = { revision: number; limit: number; cards: Card[] };
type Edit = { token: number; board: string; at: number; notify?: string; receipt?: string };

function hash({ id, column, text }: Card): number {
  const letters = id + column + text;
  let sum = 0;
  for (let at = 0; at < letters.length; at++) sum = (Math.imul(sum, 31) + letters.charCodeAt(at)) >>> 0;
  return sum;
}

function edit(ctx: HandlerContext, event: Edit, change: (board: Board, at: number, card: Card) => void) {
  const [board, chain] = [ctx.get<Board>(event.board), ctx.get<Chain>("chains/boards")];
  if (!board || !chain) throw new Error(`${event.board} or the chain is missing`);
  const at = event.at % board.cards.length;
  const card = board.cards[at] as Card;
  chain.count += 1;
  chain.digest =
    (Math.imul(chain.digest, 16777619) + event.token + board.revision + board.cards.length + hash(card)) >>>
    0;
  change(board, at, card);
  board.revision = chain.count;
  ctx.set(event.board, board);
  ctx.set("chains/boards", chain);
  if (event.notify) ctx.send(event.notify, { token: chain.digest, title: card.text, receipt: event.receipt });
  return chain;
}

export default program({
  on: {
    insert: (ctx, event: Edit & { card: Card }) =>
      edit(ctx, event, ({ cards, limit }, at) => {
        cards.splice(at, 0, event.card);
        if (cards.length > limit) cards.pop();
      }),
    remove: (ctx, event: Edit) =>
      edit(ctx, event, ({ cards }, at) => {
        if (cards.length > 1) cards.splice(at, 1);
      }),
    move: (ctx, event: Edit & { to: number; column: string }) =>
      edit(ctx, event, ({ cards }, at, card) => {
        const to = event.to % cards.length;
        card.column = event.column;
        cards.splice(at, 1);
        cards.splice(to, 0, card);
      }),
    rewrite: (ctx, event: Edit & { text: string }) =>
      edit(ctx, event, (_board, _at, card) => {
        card.text = event.text;
      }),
  },
});
