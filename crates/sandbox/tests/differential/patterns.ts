// Programs of random regular expressions, written as literals so that they can be compiled, with each method that uses one.

import type { Random } from "./random.js";

const ATOMS = String.raw`a a b b K . \w \W \d \s \S [ab] [^a] [^] [a-kä-ÿ] [^\n€] é € 😀 \n \p{L}`.split(" ");
const ASSERTIONS = ["^", "$", "\\b", "\\B", "\\1"];
const REPEATS = ["", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,}", "{1,3}?"];
const OPENERS = ["(", "(", "(?:", "(?:", "(?=", "(?!", "(?<=", "(?<!"];
const FLAGS = ["", "g", "g", "gi", "gs", "gm", "y", "gy", "gu", "giu", "m"];
const UNITS = ["a", "a", "a", "b", "b", "A", "k", "1", " ", "\n", "é", "É"];
const TEMPLATES = ["", "-", "[$&]", "$1$2", "$`|$'", "$$1$01$10$0$", "$<a>$3"];

const USE = `function use(pattern, texts, template) {
  return JSON.stringify(texts.map((text) => {
    pattern.lastIndex = 0;
    const match = pattern.exec(text);
    return [
      match && [match.index, ...match, RegExp.$1, RegExp.lastParen, RegExp.leftContext, RegExp.rightContext],
      pattern.lastIndex, pattern.test(text), pattern.lastIndex, pattern.flags,
      text.replace(pattern, template), text.replace(pattern, (...parts) => parts.join()), pattern.lastIndex,
      text.split(pattern), text.match(pattern), text.search(pattern),
      pattern.global && [...text.matchAll(pattern)].map((it) => [it.index, ...it]),
    ];
  }));
}`;

export function patternsProgram(count: number, random: Random): string {
  const term = (depth: number): string => {
    if (random.below(8) === 0) return random.pick(ASSERTIONS);
    if (depth === 0 || random.below(3) > 0) return random.pick(ATOMS) + random.pick(REPEATS);
    const opener = random.pick(OPENERS);
    const other = random.below(3) === 0 ? `|${terms(depth - 1)}` : "";
    return `${opener}${terms(depth - 1)}${other})${opener === "(" || opener === "(?:" ? random.pick(REPEATS) : ""}`;
  };
  const terms = (depth: number) => random.several(3, () => term(depth)).join("");
  const cases = Array.from({ length: count }, () => {
    const flags = random.pick(FLAGS);
    let source = term(2) + terms(2);
    if (source.includes("\\1")) source = `(${terms(0)})${source}`;
    // Engines differ in whether an empty match can lie between two surrogates.
    const pairs = !flags.includes("u") || !/\\[bB1]|\(\?[!<]/.test(source) ? ["😀"] : [];
    const textOf = (units: string[]) => random.several(10, () => random.pick(units)).join("");
    const texts = [UNITS, UNITS, UNITS, [...UNITS, "€", "\u2028"], [...UNITS, ...pairs]].map(textOf);
    const call = `use(/${source}/${flags}, ${JSON.stringify(texts)}, ${JSON.stringify(random.pick(TEMPLATES))})`;
    return `[${JSON.stringify(call)}, ${call}]`;
  });
  return `${USE} export default { on: { go: () => [\n${cases.join(",\n")}] } };`;
}
