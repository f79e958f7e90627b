// node journal/imports-model.mjs [HISTORIES]: the random model of imports.md, with each of its variants.
const READS = { inner: ["a", "b"], v: ["inner", "c"], w: ["b"] };
const VALUES = Object.keys(READS);
const DOCS = ["a", "b", "c"];
const restsOn = (id, other) => id === other || (READS[id] ?? []).some((input) => restsOn(input, other));

/** `inner` reads `b` only while `a` is even. It is NaN if it reads the broken document. */
function evaluate(id, docs, broken) {
  if (!READS[id]) return id === broken ? Number.NaN : docs[id];
  const inputs = id === "inner" && docs.a % 2 ? ["a"] : READS[id];
  return inputs.reduce((sum, input) => sum * 1000 + evaluate(input, docs, broken), 0);
}

/** Gives the first wrong answer of one history, if it has any. */
function history(seed, variant, counts) {
  let random = seed;
  const below = (bound) => {
    random = (Math.imul(random, 1664525) + 1013904223) >>> 0;
    return Math.floor((random / 2 ** 32) * bound);
  };
  const pick = (items) => items[below(items.length)];
  const each = (make) => Object.fromEntries(VALUES.map((id) => [id, make(id)]));
  const states = [{ docs: { a: 0, b: 0, c: 0 }, followed: pick([[], ["v"], ["w"], ["v", "w"]]) }];
  const rows = each(() => ({ value: 0, at: 0 }));
  const calm = { side: "telling", open: true, crossedAt: 0 };
  let [barrier, seq, consumed, broken, holder, flight] = [calm, 0, 0];
  const now = () => states.at(-1);
  const keepsOff = (side) => !barrier.open && barrier.side !== side && now().followed.length > 0;
  const disturb = (input) => {
    for (const id of VALUES) if (restsOn(id, input)) holder.nodes[id] = {};
  };
  const commit = (side, doc, followed = now().followed) => {
    seq++;
    barrier = { side, open: false, crossedAt: barrier.side === side ? barrier.crossedAt : seq };
    states.push({ docs: { ...now().docs, [doc]: seq }, doc, skips: side === "skipping", followed });
  };
  const move = () => {
    flight = undefined;
    holder = { seen: consumed, nodes: each((id) => ({ value: rows[id].value })) };
    for (const id of VALUES) if (rows[id].stale) disturb(id);
  };
  const feed = () => {
    while (holder.seen < states.length - 1) disturb(states[++holder.seen].doc);
  };
  const compute = () => {
    const id = pick(VALUES);
    if (holder.nodes[id].value !== undefined) return;
    for (const it of VALUES.filter((it) => restsOn(id, it) && holder.nodes[it].value === undefined)) {
      const value = evaluate(it, states[holder.seen].docs, broken);
      holder.nodes[it] = Number.isNaN(value) ? { stuck: true } : { value };
    }
  };
  const cut = () => {
    const isFull = below(3) === 0;
    flight ??= { seen: holder.seen, nodes: each((id) => (isFull && below(2) ? {} : holder.nodes[id])) };
  };
  const fateOf = (id) => {
    const isNew = { "all silent after a deploy": true, "none silent after a deploy": false }[variant];
    if (barrier.side === "joining" && (isNew ?? !barrier.former.includes(id))) return "silent";
    if (variant !== "no gap" && rows[id].stuckAt < barrier.crossedAt) return "listed";
    return barrier.side === "skipping" ? "silent" : "told";
  };
  const judge = (id, fate, seen) => {
    counts[fate]++;
    for (let at = rows[id].at + 1; at <= seen; at++) {
      if (evaluate(id, states[at].docs) === evaluate(id, states[at - 1].docs)) continue;
      const isOwed = !states[at].skips && states.slice(at - 1).every((it) => it.followed.includes(id));
      if (fate === "told" && states[at].skips) return "an import is told";
      if (fate === "silent" && isOwed) return "a write is not told";
    }
    return fate === "listed" && !rows[id].wasUnreadable ? "a needless failure" : undefined;
  };
  const land = () => {
    if (!flight) return;
    const { seen, nodes } = flight;
    flight = undefined;
    seq++;
    for (const id of VALUES) {
      const [{ value, stuck, lifts }, row] = [nodes[id], rows[id]];
      if (value !== undefined) {
        const wrong = value !== row.value && now().followed.includes(id) && judge(id, fateOf(id), seen);
        if (wrong) return wrong;
        rows[id] = { value, at: seen };
        continue;
      }
      row.stale = true;
      row.wasUnreadable ||= stuck;
      const isInherited = variant === "only the innermost is marked" && id === "v" && nodes.inner.stuck;
      if ((stuck && !isInherited) || variant === "any stale mark counts") row.stuckAt ??= seq;
      if (lifts) row.stuckAt = undefined;
    }
    consumed = seen;
    const hasSeenAll = seen === states.length - 1;
    const isSettled = (id) => nodes[id].value !== undefined || nodes[id].stuck;
    barrier = { ...barrier, open: hasSeenAll && now().followed.every(isSettled) };
    if (hasSeenAll && VALUES.every((id) => !rows[id].stale)) barrier = calm;
  };
  const write = () => void (keepsOff("telling") || commit("telling", pick(DOCS)));
  const skip = () => void (keepsOff("skipping") || commit("skipping", pick(DOCS)));
  const someValues = () => VALUES.filter(() => below(2));
  // It also changes a document, which stands for its code.
  const deploy = () => {
    if (keepsOff("telling")) return;
    const former = now().followed;
    commit("telling", pick(DOCS), someValues());
    if (barrier.crossedAt && now().followed.some((id) => !former.includes(id))) {
      barrier = { ...barrier, side: "joining", former };
    }
  };
  const restore = () => {
    if (keepsOff("skipping")) return;
    commit("skipping", pick(DOCS), someValues());
    move();
  };
  // A withdrawn run may have let `v` be computed, with the result that is stored.
  const withdraw = () => {
    disturb("a");
    holder.nodes.v.lifts = variant === "a suspect value's mark is lifted";
  };
  const harm = () => {
    broken = pick([...DOCS, undefined, undefined]);
  };
  const work = [feed, compute, compute, compute, cut, land];
  const steps = [...work, ...work, ...work, write, skip, deploy, restore, withdraw, move, harm];
  move();
  for (let step = 0; step < 400; step++) {
    const wrong = pick(steps)();
    if (wrong) return wrong;
  }
}

for (const variant of [
  "as built",
  "no gap",
  "only the innermost is marked",
  "any stale mark counts",
  "a suspect value's mark is lifted",
  "all silent after a deploy",
  "none silent after a deploy",
]) {
  const [counts, wrong] = [{ told: 0, silent: 0, listed: 0 }, {}];
  for (let seed = 0; seed < Number(process.argv[2] ?? 100_000); seed++) {
    const found = history(Math.imul(seed, 2654435761), variant, counts);
    if (found) wrong[found] = (wrong[found] ?? 0) + 1;
  }
  console.log(variant, counts, wrong);
}
