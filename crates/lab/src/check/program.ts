// Runs the script in each event's payload, and leaves a receipt that says what the run saw.
// script.rs has the shapes, and state.rs the same logic as a sequential model.
import { type Change, type Context, type HandlerContext, program } from "tidewell";

const ROOM = "$ROOM";
const EDITION = Number("$EDITION");
const EDITIONS = 3;
/** So that releases build an index and remove it. */
const IS_INDEXED = EDITION === 1;
const HOT = `${ROOM}/cell/hot/`;
const COLD_CELLS = 200;
const ABSENT = 0xffffffff;

type Cell = number | null | undefined;
type Range = { prefix: string; after: string | null; limit: number; reverse: boolean };
type Send = {
  space: string;
  program: string;
  delayMs: number;
  key: string | null;
  wantsReply: boolean;
  script: Script;
};
type Call = { tag: number; url: string; mishaps: number; wantsReply: boolean; withSecret: boolean };
type Step =
  | { get: string }
  | { getMany: string[] }
  | { list: Range }
  | { set: string }
  | { delete: string }
  | { send: Send }
  | { cancel: string }
  | { request: Call };
type Script = { tag: number; steps: Step[]; end: "return" | "reject" | "throwOnce"; stamp?: number };

function mix(digest: number, cell: Cell): number {
  const product = Math.imul(digest ^ (cell ?? ABSENT), 0x9e3779b1);
  return (product ^ (product >>> 15)) >>> 0;
}

const digestOf = (cells: Cell[]): number => cells.reduce(mix, 1);
const values = (docs: { value: number }[]): Cell[] => docs.map((doc) => doc.value);
const cold = (pointer: Cell): string =>
  `${ROOM}/cell/cold/${String((pointer ?? 0) % COLD_CELLS).padStart(3, "0")}`;
const nextNumber = (ctx: Context): number => (ctx.get(`${ROOM}/count`) ?? 0) + 1;

/** Names the config and the code together. */
const release = (ctx: Context): number => ctx.config.release * EDITIONS + EDITION;

function sign(
  ctx: HandlerContext,
  name: string,
  cause: object,
  saw: Cell[] = [],
  number = nextNumber(ctx),
): void {
  const { id, seq, attempt, acceptedAt, source } = ctx.event;
  const sender = source.kind === "effect" ? `${source.space}/${source.program}` : source.kind;
  const receipt = {
    program: ctx.program,
    release: release(ctx),
    number,
    cause,
    saw,
    id,
    seq,
    attempt,
    acceptedAt,
    sender,
  };
  ctx.set(`${ROOM}/count`, number);
  ctx.set(`receipt/run/${ROOM}/${number}/${name}`, receipt);
}

function send(
  ctx: HandlerContext,
  { space, program, delayMs, key, wantsReply, script }: Send,
  stamp: number,
): void {
  const options = {
    ...(delayMs > 0 && { delayMs }),
    ...(key !== null && { key }),
    ...(wantsReply && { replyTo: "_reply", context: script.tag }),
  };
  ctx.send(`${space}/${program}/_run`, { ...script, stamp }, options);
}

function request(ctx: HandlerContext, call: Call, stamp: number): void {
  const { tag, url, mishaps, wantsReply, withSecret } = call;
  const body = { space: ctx.space, tag, stamp, mishaps };
  ctx.request(url, {
    body,
    ...(withSecret && { headers: { password: ctx.secret("password") } }),
    ...(wantsReply && { replyTo: "_answer", context: tag }),
  });
}

function run(ctx: HandlerContext, { tag, steps, end, stamp }: Script): number {
  // Half of the runs have read the count by the time they wait for a load, so that it can go stale.
  const number = tag % 2 === 0 ? nextNumber(ctx) : undefined;
  const saw: Cell[] = [];
  let digest = mix(1, tag);
  const see = (cell: Cell) => {
    saw.push(cell ?? null);
    digest = mix(digest, cell);
  };
  for (const step of steps) {
    if ("get" in step) see(ctx.get(step.get));
    else if ("getMany" in step) see(digestOf(ctx.getMany(step.getMany)));
    else if ("list" in step) {
      const { prefix, after, limit, reverse } = step.list;
      see(digestOf(values(ctx.list(prefix, { after: after ?? undefined, limit, reverse }))));
    } else if ("set" in step) ctx.set(step.set, digest);
    else if ("delete" in step) ctx.delete(step.delete);
    else if ("cancel" in step) ctx.cancel(step.cancel);
    else if ("request" in step) request(ctx, step.request, digest);
    else send(ctx, step.send, digest);
  }
  sign(ctx, String(tag), { script: { tag, stamp } }, saw, number);
  if (end === "reject") ctx.reject("as_planned");
  if (end === "throwOnce" && ctx.event.attempt === 1) throw new Error("as planned");
  return digest;
}

/** While both of a room's watched cells are there, its programs' links read each other, and hold an error. */
function link(ctx: Context): number {
  const index = Number(ctx.program.at(-1));
  const cell = ctx.get(`${ROOM}/cell/watched/${index}`);
  return cell === undefined ? 1 : mix(ctx.get(`@${ROOM}.${1 - index}/link`) ?? 0, cell);
}

/** The same as a listing of the hot cells, unless the index is wrong. */
function hotByIndex(ctx: Context): { id: string; value: number }[] {
  const index = ctx.index("hot");
  const cells = [0, 1].flatMap((parity) => index.list<number>([parity]));
  const sum = cells.reduce((sum, { value }) => sum + value, 0);
  if (index.count() !== cells.length || index.sum() !== sum) throw new Error("the index's totals are wrong");
  if (cells.some(({ key, value }) => key[0] !== value % 2)) throw new Error("an entry has the wrong key");
  return cells.sort((a, b) => (a.id < b.id ? -1 : 1));
}

function signChange(ctx: HandlerContext, { id, before, after }: Change<number>): void {
  sign(ctx, "change", { change: { id, before, after } });
}

export default program({
  indexes: IS_INDEXED ? { hot: { prefix: HOT, key: (cell) => [cell % 2], sum: (cell) => cell } } : {},
  on: {
    run,
    _run: run,
    _reply(ctx, { context, result }: { context: number; result?: number }) {
      sign(ctx, `reply-${context}`, { reply: { tag: context, result } });
    },
    _answer(ctx, { context, status, body }: { context: number; status?: number; body?: string }) {
      const result = status && mix(status, Number(body?.replaceAll("[secret]", "")));
      sign(ctx, `reply-${context}`, { reply: { tag: context, result } });
    },
  },
  derive: {
    release,
    all: (ctx) => digestOf(values(IS_INDEXED ? hotByIndex(ctx) : ctx.list(HOT))),
    parity: (ctx) => ctx.get(`@${ctx.program}/all`) % 2,
    chase: (ctx) => mix(1, ctx.get(cold(ctx.get(cold(ctx.get(`${ROOM}/cell/hot/0`)))))),
    either: (ctx) =>
      ctx.get(`@${ctx.program}/parity`) ? ctx.get(`@${ROOM}.0/chase`) : mix(1, ctx.get(cold(1))),
    followed: (ctx) => mix(ctx.get(`@${ctx.program}/all`) ?? 0, ctx.get(`@${ctx.program}/chase`)),
    link,
    ring: (ctx) => {
      try {
        return ctx.get(`@${ctx.program}/link`);
      } catch {
        return 0;
      }
    },
  },
  onChange: {
    "$ROOM/cell/watched/": signChange,
    "@$ROOM.0/followed": signChange,
  },
});
