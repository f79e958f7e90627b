// A live list, as one watched query for each stretch of an index.
//
// Each stretch ends where the next begins, so a new row falls into exactly one. Only the last has no end: when
// it has more rows than are wanted, it gets one. A stretch that has grown is split. The new ones begin with the
// old one's rows and edits, so nothing changes on the page. One that has outgrown a query's limits is asked for
// again, a page at a time.
//
// Stretches are current through different seqs. A row that is in two is shown from the newer. A row that has left
// one may be on its way to another. So it stays until it arrives, or until one run of the query over the whole
// list has not found it. The stretches cannot tell that, since it may always be in one that has just answered.
import type { Key, Untyped } from "./context.js";
import { DerivedError } from "./errors.js";
import { newAborter } from "./platform.js";
import { Recent } from "./recent.js";
import { type Snapshot, valueIn } from "./snapshot.js";
import { backoffMs, Stop, sleep } from "./timing.js";
import { isEqual, reusing } from "./values.js";
import { report, shielded, type Watch, type WatchOptions } from "./watch.js";

/** An entry of an index, or what a query has made of it. */
export interface Row {
  id: string;
  key: Key;
}

/** What a paged query gets as its argument `page`, to hand to an index's `list`. */
export interface Page {
  after?: Row;
  through?: Row;
  ids?: string[];
  limit: number;
}

export interface Pages<Item = Untyped> {
  rows: readonly Item[];
  /** Whether rows follow that have not been asked for. */
  hasMore: boolean;
  /** Whether rows that have been asked for are still to come. */
  isLoading: boolean;
}

export interface PagesOptions extends Omit<WatchOptions, "onCurrent"> {
  /** How many rows come at first, and with each `loadMore`. The default is 50. */
  pageSize?: number;
}

export interface PagesWatch {
  /** Does nothing while rows are loading, or if there are no more. */
  loadMore(): void;
  stop(): void;
}

/** How the list makes its watches. */
export interface Source {
  /** Of the query's result in a snapshot. */
  id: string;
  make(page: Page, listener: (snapshot: Snapshot) => void, options: WatchOptions): Watch;
  start(watch: Watch): void;
  stop(watch: Watch): void;
  /** In place of `start`: the watch gets later edits, but no states. */
  hold(watch: Watch): void;
  ask(page: Page, signal: AbortSignal | undefined): Promise<{ seq: number; value: Row[] }>;
}

interface Stretch {
  page: Page;
  watch: Watch;
  /** With edits. */
  rows?: Row[];
  /** The same, when the list was last made. */
  shown?: Row[];
  /** Its committed rows at that time, and their ids. */
  noted?: Row[];
  ids: Set<string>;
  notedSeq?: number;
  /** Since then, one of its edits has given way to its commit. */
  hasCommit?: boolean;
  /** Its rows may be only the first, until its watch has had a state. */
  isPartial?: boolean;
  /** The end of the list has been shown. New rows must not push it out of sight. */
  keepsEnd?: boolean;
}

/** A stretch as it was last shown before some rows left it, so that later edits can change those. */
interface Remains {
  watch: Watch;
  rows: Map<string, Row>;
}

const DEFAULT_PAGE_SIZE = 50;
/** In page sizes: when a stretch is split, and how much of it is asked for. */
const [SPLIT_ABOVE, MOST_IN_A_STRETCH] = [2, 4];
/** So many fit in a query's arguments, however long they are. */
const IDS_IN_A_SEARCH = 100;
const MOST_GONE = 10_000;

export class PagedList implements PagesWatch {
  readonly #size: number;
  #stretches: Stretch[] = [];
  /** The rows that have left their stretches, each with the seq at which it was gone. */
  readonly #leavers = new Map<string, number>();
  /** By leaver. */
  readonly #remains = new Map<string, Remains>();
  /** The seqs at which searches did not find rows. A stretch that is behind may yet bring them. */
  readonly #gone = new Recent<number>(MOST_GONE);
  /** Where rows were last committed, by id. */
  #homes = new Recent<{ key: Key; page: Page }>(MOST_GONE);
  /** What was shown last, with the leavers that edits hide. */
  #placed: Row[] = [];
  readonly #aborter = newAborter();
  /** Set while leavers are being searched for. It ends the pause before the next search. */
  #pause: Stop | undefined;
  #shown: Pages<Row> | undefined;
  #isLive = false;
  #isDue = false;
  #hasFailed = false;

  constructor(
    private readonly source: Source,
    private readonly listener: (pages: Pages) => void,
    private readonly options: PagesOptions,
  ) {
    this.#size = options.pageSize ?? DEFAULT_PAGE_SIZE;
    if (!Number.isInteger(this.#size) || this.#size < 1) {
      throw new TypeError("`pageSize` must be a whole number above 0");
    }
    this.#stretches = [this.#open({ limit: this.#size + 1 })];
  }

  readonly loadMore = (): void => {
    const last = this.#stretches.at(-1);
    if (!last || !isLookout(last)) return;
    this.#stretches.splice(-1, 1, this.#open({ ...last.page, limit: this.#size + 1 }));
    this.source.stop(last.watch);
    this.#plan();
  };

  readonly stop = (): void => {
    for (const { watch } of this.#stretches.splice(0)) this.source.stop(watch);
    this.#leavers.clear();
    this.#dropRemains();
    this.#aborter.abort();
    this.#pause?.stop(undefined);
  };

  #open(page: Page, heritage?: { from: Watch; rows: Row[] }): Stretch {
    const { id } = this.source;
    const take = (snapshot: Snapshot) => {
      try {
        stretch.rows = checkedRows(id, valueIn(snapshot.docs.get(id) ?? { id, version: 0 }));
        this.#plan();
      } catch (error) {
        if (isOverLimit(error) && page.limit > this.#size + 1) this.#shorten(stretch);
        else onError(error as Error);
      }
    };
    const onError = (error: Error) => {
      if (this.#stretches.length === 0) return;
      this.#hasFailed = true;
      report(error, this.options);
    };
    const onClose = () => this.options.onClose?.();
    const onEnd = () => {
      if (this.#stretches.length === 0) return;
      this.stop();
      this.options.onEnd?.();
    };
    const onStatus = (isLive: boolean, cause: unknown) =>
      isLive ? this.#plan() : this.#setLive(false, cause);
    const stretch: Stretch = {
      page,
      watch: this.source.make(page, take, { onError, onStatus, onClose, onEnd }),
      ids: new Set(),
    };
    stretch.watch.onAdvance = () => this.#plan();
    stretch.watch.onCommit = () => {
      stretch.hasCommit = true;
    };
    if (heritage) stretch.watch.inherit([{ id, version: 0, value: heritage.rows }], heritage.from);
    this.source.start(stretch.watch);
    return stretch;
  }

  /** Its rows stay meanwhile. Those beyond the new limit then count as leavers, until later stretches have them. */
  #shorten(old: Stretch): void {
    const { page, watch, ...kept } = old;
    const stretch = Object.assign(this.#open({ ...page, limit: this.#size + 1 }), kept);
    this.#stretches[this.#stretches.indexOf(old)] = stretch;
    this.source.stop(watch);
  }

  #setLive(isLive: boolean, cause?: unknown): void {
    if (isLive === this.#isLive) return;
    this.#isLive = isLive;
    shielded(() => this.options.onStatus?.(isLive, cause));
  }

  /** An edit reaches the stretches one by one, and must show in all at once. */
  #plan(): void {
    if (this.#isDue) return;
    this.#isDue = true;
    void Promise.resolve().then(() => {
      this.#isDue = false;
      const isSound = ({ watch }: Stretch) =>
        !watch.isLacking && (!watch.committed || isList(watch.committed.docs.get(this.source.id)?.value));
      const isLive = this.#stretches.every(({ watch }) => watch.isCurrent);
      if (this.#stretches.every(isSound) && this.#hasTurned()) return this.#beginAgain();
      if (this.#stretches[0]?.rows && this.#stretches.every(isSound)) {
        this.#noteLeavers();
        this.#stretches = this.#stretches.flatMap((stretch) => this.#reshape(stretch));
        this.#dismissArrivals();
        this.#dropRemains();
        if (this.#hasRunEmpty()) return this.#beginAgain();
        this.#show();
        if (!this.#pause) void this.#searchForLeavers();
      }
      if (isLive && this.#stretches.length > 0) this.#setLive(true);
    });
  }

  /** Under one order a row's id and key settle its stretch. So if it is in another, the query has changed its order. */
  #hasTurned(): boolean {
    for (const stretch of this.#stretches) {
      const rows = this.#committedRows(stretch) ?? [];
      for (const { id, key } of rows === stretch.noted ? [] : rows) {
        const home = this.#homes.get(id);
        const isElsewhere =
          home && home.page !== stretch.page && this.#stretches.some((it) => it.page === home.page);
        if (isElsewhere && isEqual(home.key, key)) return true;
        this.#homes.set(id, { key, page: stretch.page });
      }
    }
    return false;
  }

  /** All rows lie beyond the loaded stretches, as after the query has gone on to another index or prefix. */
  #hasRunEmpty(): boolean {
    const isEmpty = (stretch: Stretch) => this.#committedRows(stretch)?.length === 0;
    const last = this.#stretches.at(-1);
    const hasMore = last && isLookout(last) && (this.#committedRows(last)?.length ?? 0) > 0;
    return !!hasMore && this.#leavers.size === 0 && this.#stretches.slice(0, -1).every(isEmpty);
  }

  #beginAgain(): void {
    const old = this.#stretches;
    this.#homes = new Recent(MOST_GONE);
    this.#stretches = [this.#open({ limit: this.#size + 1 })];
    for (const { watch } of old) this.source.stop(watch);
    this.#leavers.clear();
    this.#dropRemains();
  }

  #committedRows({ watch }: Stretch): Row[] | undefined {
    return watch.committed?.get(this.source.id);
  }

  /** The stretches that take this one's place. */
  #reshape(stretch: Stretch): Stretch[] {
    const [{ page, watch: from }, rows, size] = [stretch, this.#committedRows(stretch), this.#size];
    const most = Math.min(SPLIT_ABOVE * size, page.limit - 1);
    if (!rows || stretch.isPartial) return [stretch];
    stretch.keepsEnd ||= rows.length < page.limit;
    if (isLookout(stretch) ? rows.length > 0 : rows.length <= most) return [stretch];
    const parts: Stretch[] = [];
    const add = (page: Page, rows: Row[], isPartial = false) => {
      const [ids, { keepsEnd }] = [new Set(rows.map(({ id }) => id)), stretch];
      parts.push(Object.assign(this.#open(page, { from, rows }), { ids, isPartial, keepsEnd }));
    };
    let [after, at] = [page.after, 0];
    for (; rows.length - at > size; at += size) {
      const { id, key } = rows[at + size - 1] as Row;
      add({ after, through: { id, key }, limit: MOST_IN_A_STRETCH * size }, rows.slice(at, at + size));
      after = { id, key };
    }
    const limit = page.through ? page.limit : stretch.keepsEnd ? size + 1 : 1;
    add({ ...page, after, limit }, rows.slice(at), rows.length >= page.limit);
    this.source.stop(from);
    return parts;
  }

  #noteLeavers(): void {
    for (const stretch of this.#stretches) {
      const rows = this.#committedRows(stretch);
      if (!rows) continue;
      if (stretch.watch.hasOwnState) stretch.isPartial = false;
      const seq = seqOf(stretch);
      // The space has been rolled back, so the seqs that leavers wait for may not come.
      if (seq < (stretch.notedSeq ?? 0)) for (const seqs of [this.#leavers, this.#gone]) seqs.clear();
      stretch.notedSeq = seq;
      if (rows === stretch.noted && !stretch.hasCommit) continue;
      const guessed = stretch.hasCommit ? this.#homelessGuessesOf(stretch) : [];
      [stretch.noted, stretch.hasCommit] = [rows, false];
      const ids = new Set(rows.map(({ id }) => id));
      // An edit's row may have been committed beyond the limit.
      const beyond = rows.length < stretch.page.limit ? [] : (stretch.shown ?? []).map(({ id }) => id);
      const left = isLookout(stretch)
        ? []
        : [...stretch.ids, ...beyond, ...guessed].filter((id) => !ids.has(id));
      this.#keepRemains(
        stretch,
        left.filter((id) => !this.#remains.has(id)),
      );
      for (const id of left) {
        this.#leavers.set(id, Math.max(seq, this.#leavers.get(id) ?? 0));
        this.#pause?.stop(undefined);
      }
      stretch.ids = ids;
    }
  }

  /** The rows that only its edits had. They may have been committed into a stretch that is behind. */
  #homelessGuessesOf({ shown = [], rows = [] }: Stretch): string[] {
    const kept = byId(rows);
    return shown.map(({ id }) => id).filter((id) => !kept.has(id) && this.#holdersOf(id).length === 0);
  }

  #keepRemains({ page, shown = [] }: Stretch, ids: string[]): void {
    if (ids.length === 0) return;
    const take = (snapshot: Snapshot) => {
      const rows = snapshot.get(this.source.id);
      if (isList(rows)) remains.rows = byId(rows);
      this.#plan();
    };
    const remains: Remains = { watch: this.source.make(page, take, {}), rows: new Map() };
    // A row may have been shown from a newer stretch.
    const placed = byId(this.#placed);
    remains.watch.inherit([
      { id: this.source.id, version: 0, value: shown.map((row) => placed.get(row.id) ?? row) },
    ]);
    const held = ids.filter((id) => remains.rows.has(id));
    for (const id of held) this.#remains.set(id, remains);
    if (held.length > 0) this.source.hold(remains.watch);
  }

  #dropRemains(): void {
    const unused = new Set(this.#remains.values());
    for (const [id, remains] of this.#remains) {
      if (this.#leavers.has(id)) unused.delete(remains);
      else this.#remains.delete(id);
    }
    for (const { watch } of unused) this.source.stop(watch);
  }

  #holdersOf(id: string): Stretch[] {
    return this.#stretches.filter((stretch) => stretch.ids.has(id) && !isLookout(stretch));
  }

  /** A stretch that is behind may have the row from an earlier stay. */
  #dismissArrivals(): void {
    for (const [id, seq] of this.#leavers) {
      const holders = this.#holdersOf(id);
      if (holders.some((stretch) => seqOf(stretch) >= seq)) this.#leavers.delete(id);
      else for (const { watch } of holders) watch.reach(seq);
    }
  }

  /** One that is found is asked for again, since it may leave the list before any stretch has seen it. */
  async #searchForLeavers(): Promise<void> {
    for (let round = 1; this.#leavers.size > 0 && this.#stretches.length > 0; round++) {
      const [leavers, pause] = [[...this.#leavers], new Stop()];
      this.#pause = pause;
      const gone: typeof leavers = [];
      while (leavers.length > 0) gone.push(...(await this.#goneOf(leavers.splice(0, IDS_IN_A_SEARCH))));
      for (const [id, seq] of gone) {
        if (this.#leavers.get(id) === seq && this.#holdersOf(id).length === 0) this.#leavers.delete(id);
      }
      if (gone.length > 0) this.#plan();
      if (this.#leavers.size > 0) await sleep(backoffMs(round), pause);
      if (pause.isStopped) round = 0;
    }
    this.#pause = undefined;
  }

  async #goneOf(leavers: [string, number][]): Promise<[string, number][]> {
    const last = this.#stretches.at(-1);
    const through = last?.keepsEnd ? undefined : last?.page.after;
    const limit = Math.max(MOST_IN_A_STRETCH * this.#size * this.#stretches.length, leavers.length);
    try {
      const { seq, value: rows } = await this.source.ask(
        { through, ids: leavers.map(([id]) => id), limit },
        this.#aborter.signal,
      );
      const found = new Set(rows.map(({ id }) => id));
      const gone = leavers.filter(([id]) => !found.has(id));
      for (const [id] of gone) this.#gone.set(id, seq);
      return gone;
    } catch (error) {
      if (isOverLimit(error) && leavers.length > 1) {
        const half = leavers.splice(leavers.length / 2);
        return [...(await this.#goneOf(leavers)), ...(await this.#goneOf(half))];
      }
      if (!(error instanceof DerivedError)) return [];
      // A query that fails for the whole list would keep deleted rows for ever. So the stretches must tell.
      for (const { watch } of this.#stretches) watch.reach(Math.max(...leavers.map(([, seq]) => seq)));
      return leavers.filter(([, seq]) => this.#stretches.every(({ notedSeq = 0 }) => notedSeq >= seq));
    }
  }

  #show(): void {
    const stretches = this.#stretches.filter((stretch) => !isLookout(stretch));
    const homed = new Map<string, Row>();
    for (const stretch of [...stretches].reverse().sort((a, b) => seqOf(b) - seqOf(a))) {
      // An index may have several entries for one document.
      for (const row of stretch.rows ?? []) {
        if (!homed.has(row.id) && !this.#isOutdated(stretch, row.id)) homed.set(row.id, row);
      }
    }
    // A leaver keeps its place behind the last row before it that has kept its own.
    const behind = new Map<string | undefined, Row[]>();
    const hidden = new Set<Row>();
    let before: string | undefined;
    for (const row of this.#leavers.size > 0 ? this.#placed : []) {
      if (isEqual(homed.get(row.id)?.key, row.key)) before = row.id;
      if (homed.has(row.id) || !this.#leavers.has(row.id)) continue;
      const edited = this.#remains.get(row.id)?.rows;
      if (edited?.has(row.id) === false) hidden.add(row);
      behind.set(before, [...(behind.get(before) ?? []), edited?.get(row.id) ?? row]);
    }
    this.#placed = behind.get(undefined) ?? [];
    for (const stretch of stretches) {
      stretch.shown = stretch.rows;
      for (const row of stretch.rows ?? []) {
        if (homed.get(row.id) !== row) continue;
        homed.delete(row.id);
        this.#placed.push(row);
        if (behind.size > 0) this.#placed.push(...(behind.get(row.id) ?? []));
      }
    }
    const rows = this.#placed.filter((row) => !hidden.has(row));
    const isLoading = stretches.some(({ rows }) => !rows);
    const hasMore = isLoading || stretches.length < this.#stretches.length;
    const shown = reusing(this.#shown, { rows, hasMore, isLoading });
    if (shown === this.#shown && !this.#hasFailed) return;
    [this.#shown, this.#hasFailed] = [shown, false];
    shielded(() => this.listener(shown));
  }

  /** Whether the stretch has the row only from a stay that is known to be over. It is then asked to catch up. */
  #isOutdated(stretch: Stretch, id: string): boolean {
    const goneAt = this.#gone.get(id) ?? 0;
    const isOutdated = (this.#leavers.has(id) || seqOf(stretch) < goneAt) && stretch.ids.has(id);
    if (isOutdated) stretch.watch.reach(goneAt);
    return isOutdated;
  }
}

const seqOf = ({ watch, notedSeq = 0 }: Stretch): number => watch.committed?.seq ?? notedSeq;

const byId = (rows: readonly Row[]): Map<string, Row> => new Map(rows.map((row) => [row.id, row]));

const isOverLimit = (error: unknown): boolean =>
  error instanceof DerivedError && error.cause.code === "limit_exceeded";

/** The last stretch shows nothing while it only looks whether there is more. */
const isLookout = ({ page }: Stretch): boolean => page.limit === 1;

const isList = (rows: Untyped): boolean =>
  Array.isArray(rows) && rows.every((row) => typeof row?.id === "string" && Array.isArray(row.key));

function checkedRows(query: string, rows: Untyped): Row[] {
  if (isList(rows)) return rows;
  throw new TypeError(`${query} must give an array of an index's entries, each with its \`id\` and \`key\``);
}
