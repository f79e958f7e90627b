// Runs the script in each event's payload, and leaves a receipt that says what the run saw.
// script.rs has the shapes, and state.rs the same logic as a sequential model. query.rs has both for the query.
import {
  type Change,
  type Context,
  type EventError,
  type HandlerContext,
  program,
  type QueryContext,
} from "tidewell";

const ROOM = "$ROOM";
const EDITION = Number("$EDITION");
const EDITIONS = 3;
/** So that releases build an index and remove it. */
const IS_INDEXED = EDITION === 1;
/** The index of marks. From edition 1 to 2, room a keeps it, and room b changes its keys. */
const MARKS_VERSION = "$MARKED".length > 0 && EDITION > 0 && (ROOM.startsWith("a") ? 1 : EDITION);
const HOT = `${ROOM}/cell/hot/`;
const MARKED = ROOM.startsWith("a") ? HOT : `${ROOM}/cell/cold/00`;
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
type Call = { tag: number; url: string | null; mishaps: number; wantsReply: boolean; withSecret: boolean };
type Read = { get: string } | { getMany: string[] } | { list: Range };
type Step =
  Read | { set: string } | { delete: string } | { send: Send } | { cancel: string } | { request: Call };
type Script = { tag: number; steps: Step[]; end: "return" | "reject" | "throwOnce"; stamp?: number };
type Entries = { parity: number; startsWith?: string | null; limit?: number; reverse?: boolean };
type Place = { mark: number; id: string | null };
type Marks = {
  after: Place | null;
  through: Place | null;
  ids: string[] | null;
  limit: number;
  reverse: boolean;
};
type Ending = "return" | "reject" | "throw";
type Probe =
  | "chase"
  | "release"
  | "maybeUser"
  | { read: Read }
  | { entries: Entries }
  | { marks: Marks }
  | { count: number }
  | { sum: number }
  | { maybeEnd: Ending };
type Report = { release: number; saw: Cell[]; user?: string; ending: Ending };

function mix(digest: number, cell: Cell): number {
  const product = Math.imul(digest ^ (cell ?? ABSENT), 0x9e3779b1);
  return (product ^ (product >>> 15)) >>> 0;
}

const digestOf = (cells: Cell[]): number => cells.reduce(mix, 1);
const values = (docs: { value: number }[]): Cell[] => docs.map((doc) => doc.value);
const total = (docs: { value: number }[]): number => docs.reduce((sum, { value }) => sum + value, 0);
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
  failed?: unknown,
): object {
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
    failed,
  };
  ctx.set(`${ROOM}/count`, number);
  ctx.set(`receipt/run/${ROOM}/${number}/${name}`, receipt);
  return receipt;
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
  ctx.request(url ?? ctx.secret("address"), {
    body,
    ...(withSecret && { headers: { password: ctx.secret("password") } }),
    ...(wantsReply && { replyTo: "_answer", context: tag }),
  });
}

function read(ctx: Context, step: Read): Cell {
  if ("get" in step) return ctx.get(step.get);
  if ("getMany" in step) return digestOf(ctx.getMany(step.getMany));
  const { prefix, after, limit, reverse } = step.list;
  return digestOf(values(ctx.list(prefix, { after: after ?? undefined, limit, reverse })));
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
    if ("set" in step) ctx.set(step.set, digest);
    else if ("delete" in step) ctx.delete(step.delete);
    else if ("cancel" in step) ctx.cancel(step.cancel);
    else if ("request" in step) request(ctx, step.request, digest);
    else if ("send" in step) send(ctx, step.send, digest);
    else see(read(ctx, step));
  }
  const receipt = sign(ctx, String(tag), { script: { tag, stamp } }, saw, number);
  if (end === "reject") ctx.reject("as_planned", receipt);
  if (end === "throwOnce" && ctx.event.attempt === 1) throw new Error(JSON.stringify(receipt));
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
  if (index.count() !== cells.length || index.sum() !== total(cells))
    throw new Error("the index's totals are wrong");
  if (cells.some(({ key, value }) => key[0] !== value % 2)) throw new Error("an entry has the wrong key");
  return cells.sort((a, b) => (a.id < b.id ? -1 : 1));
}

const half = (id: string): string => (id < `${HOT}2` ? "first" : "second");

function entries(ctx: Context, { parity, startsWith, limit, reverse }: Entries): { value: number }[] {
  if (IS_INDEXED)
    return ctx.index("hot").list([parity], { startsWith: startsWith ?? undefined, limit, reverse });
  const cells = ctx.list<number>(HOT, { reverse });
  return cells
    .filter(({ id, value }) => value % 2 === parity && half(id).startsWith(startsWith ?? ""))
    .slice(0, limit);
}

const count = (ctx: Context, parity: number): number =>
  IS_INDEXED ? ctx.index("hot").count([parity]) : entries(ctx, { parity }).length;
const sum = (ctx: Context, parity: number): number =>
  IS_INDEXED ? ctx.index("hot").sum([parity]) : total(entries(ctx, { parity }));

const marksOf = (cell: number): number[] =>
  [0, 1, 2, 3].filter((mark) => (cell >>> (mark + Number(MARKS_VERSION))) % 2);

function marks(ctx: Context, { after, through, ids, limit, reverse }: Marks): Cell {
  if (!MARKS_VERSION) return null;
  const [from, to] = [after, through].map((place) =>
    place?.id ? { key: [place.mark], id: place.id } : place ? [place.mark] : undefined,
  );
  const index = ctx.index("marks");
  const found = index.list<number>([], { after: from, through: to, ids: ids ?? undefined, limit, reverse });
  return digestOf([...found.flatMap(({ key, value }) => [Number(key[0]), value]), index.count()]);
}

function probe(ctx: QueryContext, probes: Probe[]): Report {
  const report: Report = { release: release(ctx), saw: [], ending: "return" };
  const { saw } = report;
  for (const step of probes) {
    const digest = digestOf(saw);
    if (step === "chase") saw.push(ctx.get(cold(digest)));
    else if (step === "release") saw.push(ctx.get(`@${ctx.program}/release`));
    else if (step === "maybeUser") {
      if (digest % 2 === 0) continue;
      report.user = ctx.user;
      saw.push(report.user.charCodeAt(0));
    } else if ("read" in step) saw.push(read(ctx, step.read));
    else if ("entries" in step) saw.push(digestOf(values(entries(ctx, step.entries))));
    else if ("marks" in step) saw.push(marks(ctx, step.marks));
    else if ("count" in step) saw.push(count(ctx, step.count));
    else if ("sum" in step) saw.push(sum(ctx, step.sum) >>> 0);
    else if (digest % 3 === 0) {
      report.ending = step.maybeEnd;
      break;
    }
  }
  if (report.ending === "reject") ctx.reject("as_planned", report);
  if (report.ending === "throw") throw new Error(JSON.stringify(report));
  return report;
}

function signChange(ctx: HandlerContext, { id, before, after, merged }: Change<number>): void {
  sign(ctx, "change", { change: { id, before, after, merged } });
}

export default program({
  indexes: {
    ...(IS_INDEXED && { hot: { prefix: HOT, key: (cell, id) => [cell % 2, half(id)], sum: (cell) => cell } }),
    ...(MARKS_VERSION && { marks: { prefix: MARKED, keys: marksOf, version: MARKS_VERSION } }),
  },
  on: {
    run,
    _run: run,
    _reply(ctx, { context, result, error }: { context: number; result?: number; error?: EventError }) {
      const failed = error?.code === "handler_threw" ? JSON.parse(error.message) : error?.data;
      sign(ctx, `reply-${context}`, { reply: { tag: context, result } }, [], undefined, failed);
    },
    _answer(
      ctx,
      {
        context,
        status,
        body,
        withheld,
      }: { context: number; status?: number; body?: string; withheld?: true },
    ) {
      const result = withheld ? status : status && mix(status, Number(body?.replaceAll("[secret]", "")));
      sign(ctx, `reply-${context}`, { reply: { tag: context, result } });
    },
  },
  query: { probe },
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
