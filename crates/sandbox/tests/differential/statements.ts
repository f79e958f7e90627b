// Programs of random statements: closures in loops, abrupt exits and the closing of iterators.

import type { Random } from "./random.js";

const MAX_DEPTH = 4;

// Every place is within a loop `out`, and has the variables `a` and `b`. `§` is a statement, and `¶` a new number.
const SIMPLE = [
  "later.push(() => [a, b]);",
  "later.push(() => [a, b]);",
  "later.push(() => a++);",
  "log.push([¶, a, b]);",
  "a = next();",
  "if (chance()) continue;",
  "if (chance()) break;",
  "if (chance()) continue out;",
  "if (chance() && chance()) break out;",
  "if (chance() && chance()) return ¶;",
  "if (chance()) throw ¶;",
  "mayThrow();",
];
const NESTED = [
  "{ § § § }",
  "{ let a = next(); later.push(() => a); § § }",
  "{ const b = next(); function f() { return [a, b, g.name] } function g() { return f() } later.push(g); § § }",
  "{ class C { static n = next(); static f = () => C.n } later.push(C.f); § }",
  "for (let a = 0, n = 0; n++ < 3; a++) { later.push(() => a); § § }",
  "for (let a = 0, n = 0; later.push(() => a), n++ < 3; later.push(() => a), a++) { § § }",
  "for (let a = 0, n = 0; n++ < 3; ) { later.push(() => a); a++; § }",
  "for (let a = 0, n = 0, f = () => a; ; ) { if (n++ > 2) break; later.push(f, () => a); a++; § }",
  "for (let a of items(¶)) { later.push(() => a); § § }",
  "for (const b in { x: 1, y: 2 }) { later.push(() => b); § § }",
  "for (let [a = b, b] of [[1, 2], [chance() ? 3 : undefined, 4]]) { § }",
  "{ let n = 0; while (n++ < 3) { let a = next(); § § } }",
  "{ let n = 0; do { let b = next(); § § } while (n++ < 2); }",
  "inner¶: for (let a = 0, n = 0; n++ < 3; a++) for (let b of items(¶)) { § if (chance()) continue LABEL; § }",
  "inner¶: { let a = next(); § if (chance()) break LABEL; § }",
  "switch (next() % 3) { case 0: let c = next(); later.push(() => c); § case 1: § break; default: § }",
  "try { let a = next(); later.push(() => a); § § } catch { § }",
  "try { § mayThrow(); } catch (b) { later.push(() => b); § § }",
  "try { throw [next()]; } catch ([a]) { later.push(() => a); § }",
  "try { § § } finally { let b = next(); § }",
  "try { § } catch (b) { § } finally { log.push(¶); § }",
];
const AWAITING = [
  "{ await 0; § }",
  "for await (let a of stream(¶)) { later.push(() => a); § § }",
  "for await (const b of cursor(¶)) { § § }",
  "for await (const [b] of cursor(¶)) { § }",
  "for await (let a of items(¶)) { § }",
  "try { for await (const b of stream(¶)) { § mayThrow(); } } catch (b) { log.push(['caught', b]); }",
];
const YIELDING = ["{ log.push(yield ¶); § }", "{ yield* items(¶); § }"];
const KINDS = {
  function: NESTED,
  "function*": [...NESTED, ...YIELDING],
  "async function": [...NESTED, ...AWAITING, ...AWAITING],
  "async function*": [...NESTED, ...AWAITING, ...YIELDING, "{ yield* stream(¶); § }"],
};

const SETTING = `
let log, later, count, state;
const next = () => ++count;
const chance = () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0) < 2 ** 32 / 3;
const mayThrow = () => { if (chance()) throw next(); };
const plain = (error) => (error instanceof Error ? error.name : error);
function* items(name) { try { yield 1; yield 2; } finally { log.push(["closed", name]); } }
async function* stream(name) {
  try { yield 1; if (chance()) mayThrow(); yield 2; } finally { await 0; await 0; log.push(["closed", name]); mayThrow(); }
}
const cursor = (name, left = 2) => ({
  [Symbol.asyncIterator]() { return this; },
  async next() { if (chance()) mayThrow(); return { value: chance() ? null : [left], done: left-- === 0 }; },
  async return() { await 0; log.push(["closed", name]); mayThrow(); return chance() ? 0 : {}; },
});
async function outcome(body, seed) {
  [log, later, count, state] = [[], [], 0, seed];
  try {
    const result = await body();
    for (let n = 0; result?.next && n < 4; n++)
      log.push(await result[n === 3 ? "return" : n > 0 && chance() ? "throw" : "next"](n));
    log.push(result);
  } catch (error) {
    log.push(["threw", plain(error)]);
  }
  const seen = later.map((f) => { try { return f(); } catch (error) { return plain(error); } });
  return JSON.stringify([log, seen], (_, value) => plain(value));
}`;

function functionOf(random: Random): string {
  const [kind, nested] = random.pick(Object.entries(KINDS));
  let numbers = 0;
  const statement = (depth: number): string => {
    const form = random.pick(depth > 0 ? nested : SIMPLE);
    const numbered = form.replaceAll("LABEL", `inner${numbers}`).replace(/¶/g, () => String(numbers++));
    return numbered.replace(/§/g, () => statement(random.below(depth)));
  };
  const turn = `try { ${statement(MAX_DEPTH)} } catch (error) { log.push(error); }`;
  return `${kind} () { let a = 0, b = 0; out: for (let turn = 0; turn < 3; turn++) ${turn} }`;
}

export function statementsProgram(count: number, random: Random): string {
  const cases = Array.from({ length: count }, () => functionOf(random));
  const pushes = cases.map(
    (it) => `all.push([${JSON.stringify(it)}, await outcome(${it}, ${random.below(1e9)})]);`,
  );
  return `${SETTING} export default { on: { async go() { const all = []; ${pushes.join("\n")} return all; } } };`;
}
