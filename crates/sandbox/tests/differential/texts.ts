// Seeded regular expressions and JSON, for the short cuts that the guest takes through both.

import type { Random } from "./random.js";

const ATOMS = ["a", "b", "K", ".", "\\w", "\\W", "\\d", "\\s", "\\S", "[ab]", "[^a]", "[^]", "é", "€", "😀"];
const REPEATS = ["", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,}"];
const UNITS = ["a", "a", "b", "A", "k", "1", " ", "\n", "é", "É"];
const WIDE_UNITS = [...UNITS, "€", "😀", "\u2028", "\uffff"];
const TOKENS = [
  "0",
  "7",
  "-0",
  "01",
  "1.50",
  "1e3",
  "999999999",
  "4294967296",
  "null",
  "true",
  "false",
  "nul",
];
const STRINGS = [
  '""',
  '"a"',
  '"7"',
  '"é€"',
  '"\\u0041\\n"',
  '"\\"',
  '"\t"',
  '"\\ud800"',
  '"toJSON"',
  '"__proto__"',
];
const ODD_VALUES = [
  undefined,
  Number.NaN,
  1n,
  new Date(0),
  Array(2),
  Object.create(null),
  () => 1,
  '\x7f"\0',
];

export function textProbes(random: Random): Record<string, () => unknown> {
  const some = (most: number, make: () => string) => random.several(most, make);
  const term = (depth: number): string => {
    if (depth === 0 || random.below(4) > 0) return random.pick(ATOMS) + random.pick(REPEATS);
    const opener = random.pick(["(", "(", "(?:", "(?=", "(?!", "(?<="]);
    const repeat = opener === "(" || opener === "(?:" ? random.pick(REPEATS) : "";
    return `${opener}${pattern(depth - 1)}${random.pick(["", "", `|${pattern(depth - 1)}`])})${repeat}`;
  };
  const pattern = (depth: number) => some(3, () => term(depth)).join("") + random.pick(["", "", "", "$"]);
  const json = (depth: number): string => {
    const kind = random.below(depth > 0 ? 5 : 2);
    if (kind < 2) return random.pick(kind === 0 ? TOKENS : STRINGS) + random.pick(["", "", " ", "\r\n"]);
    if (kind === 2) return `[${some(3, () => json(depth - 1))}${random.below(30) === 0 ? "," : ""}]`;
    return `{${some(3, () => `${random.pick(STRINGS)}: ${json(depth - 1)}`)}}`;
  };
  const probes: Record<string, () => unknown> = {};
  for (let n = 0; n < 60; n++) {
    const [source, flags] = [pattern(1), random.pick(["g", "g", "gi", "gs", "gy", "gu"])];
    // Engines differ in whether an empty match can lie between two surrogates.
    const units = flags === "gu" ? [...UNITS, "€"] : random.pick([UNITS, WIDE_UNITS]);
    const text = some(12, () => random.pick(units)).join("");
    probes[JSON.stringify({ source, flags, text })] = () =>
      JSON.stringify([...text.matchAll(new RegExp(source, flags))].map((match) => [match.index, ...match]));
    const [written, odd] = [json(3), random.pick(ODD_VALUES)];
    probes[`parsing ${written}`] = () => [JSON.parse(written), JSON.stringify(JSON.parse(written))];
    probes[`writing ${n}`] = () => [JSON.stringify({ n, odd, [Symbol()]: 1 }), JSON.stringify([odd])];
  }
  return probes;
}
