// Programs of random expressions, drawn from grammar.txt.

import { readFileSync } from "node:fs";
import { transformSync } from "esbuild";
import type { Random } from "./random.js";

/** The expressions' `p`: numbers that the sandbox holds together with their spelling. */
export const PAYLOAD = "[1.50,5.0,2e0,-0,0.0,1.000000000000000001,1e3,1e400,-99999999999999.99,4294967296.0]";
const MAX_DEPTH = 4;

const read = (file: string) => readFileSync(new URL(file, import.meta.url), "utf8");
const OUTCOME = transformSync(read("outcome.ts"), { loader: "ts" }).code;
const FORMS = new Map(
  read("grammar.txt")
    .split("\n= ")
    .slice(1)
    .map((section) => [
      section[0],
      section
        .slice(2)
        .trim()
        .split(/\n| ¦ /),
    ]),
);

function expand(kind: string, depth: number, random: Random): string {
  const forms = FORMS.get(kind);
  if (!forms) throw new Error(`the grammar has no kind ${kind}`);
  const form = random.pick(depth > 0 ? forms : forms.filter((it) => !it.includes("§")));
  // The compiler drops the brackets that it takes for needless, which tests its rules of precedence.
  return form.replace(/§(.)/g, (_, inner) => `(${expand(inner, random.below(depth), random)})`);
}

export function expressions(count: number, random: Random): string[] {
  return Array.from({ length: count }, () => expand(random.pick([..."NSBAOVVV"]), MAX_DEPTH, random));
}

// The sandbox keeps no function's source.
const SETTING = `${OUTCOME} Function.prototype.toString = () => 'function'; const lo = 2, hi = 9;`;

const listOf = (cases: string[]) =>
  `[\n${cases.map((it) => `[${JSON.stringify(it)}, outcome(() => (${it}))]`).join(",\n")}]`;

export function programOf(cases: string[]): string {
  return `${SETTING} export default { on: { go: (_, p) => ${listOf(cases)} } };`;
}

/** The top level makes a function of each group, or else each run does, and spends long enough in such code to have it compiled. */
export function makingProgramOf(groups: string[][], inEachRun: boolean): string {
  const lists = groups.map(listOf);
  const texts = JSON.stringify(lists.map((list) => `"use strict"; return ${list}`));
  const made = `${texts}.map((text) => new Function('outcome', 'lo', 'hi', 'p', text))`;
  const call = "flatMap((it) => it(outcome, lo, hi, p))";
  const spin = "new Function('for (let n = 0; n < 60000; n++);')()";
  if (inEachRun) return `${SETTING} export default { on: { go: (_, p) => (${spin}, ${made}.${call}) } };`;
  const go = `(_, p) => madeFunctions.${call}`;
  return `${SETTING} const madeFunctions = ${made}; export default { on: { go: ${go} } };`;
}
