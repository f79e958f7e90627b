// TypeScript programs of random namespaces and enums, and what `tsc` makes of them.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { Random } from "./random.js";

const TSC = fileURLToPath(new URL("../../../../node_modules/.bin/tsc", import.meta.url));

// Each name is also declared at the top, so that a wrong lookup gives a wrong value and no error.
const SETTING = `
let x = -1, y = -2, v = -3; const K = -4, TEXT = "text", SIX = 6, table = { n: 7 };
function f() { return -5; } class C { static n = -6; } const A = { x: -7 }, B = { x: -8 }, E = { One: -9 };
const later: (() => unknown)[] = [];
const outcome = (made: unknown) => JSON.stringify([later.splice(0).map((it) => it()), made]);
`;

// By the name that they declare. `¶` is a new number.
const DECLARATIONS = {
  x: ["let x = ¶;", "let x: number;", "var x = ¶;"],
  y: ["let y = ¶, z = y + 1;", "var y = ¶;"],
  v: ["const { v } = { v: ¶ };", "const [v] = [¶];"],
  K: ["const K = ¶;"],
  f: ["function f() { return [¶, x, K]; }", "const f = () => y++;"],
  C: ["class C { static n = ¶; }"],
};
const USES = [
  "x",
  "[y, K, v]",
  "(x = ¶)",
  "(y += ¶)",
  "x++",
  "f()",
  "C.n",
  "new C() instanceof C",
  "({ x, y, K })",
  "([x, y = 0] = [¶])",
  "({ a: x } = { a: ¶ })",
  "[A?.x, B?.x]",
  "E.One",
  "typeof x",
  "(x as number) + x!",
  "((x as number) = ¶)",
  "((x: number) => x + y)(¶)",
  "{ for (x of [¶]); return x; }",
  "{ let y = ¶; return [x, y]; }",
];
const NUMBERS = ["¶", "-¶", "1 << 3", "SIX", "SIX * 2 + ¶", "(SIX)", "0.5", "~SIX"];
const COMPUTED = ["table.n", "TEXT.length", "Math.max(¶, 2)", '"cast" as any'];
const STRINGS = ['"s¶"', "TEXT", '(TEXT + "¶")', "`t¶`", `\`\${TEXT}-\${SIX}\``, "TEXT + SIX"];

class Writer {
  private numbers = 100;
  /** What each namespace has exported, by its path. */
  private exported = new Set<string>();

  constructor(private random: Random) {}

  private numbered(text: string): string {
    return text.replace(/¶/g, () => String(this.numbers++));
  }

  enum(name: string, prefix = "M"): string {
    let countsOn = true;
    const members = [prefix === "M" ? "One" : `${prefix}0`, `${prefix}1`, `${prefix}2`].map(
      (member, at, all) => {
        if (countsOn && (at > 0 || prefix === "M") && this.random.below(3) === 0) return member;
        const values = this.random.pick([NUMBERS, COMPUTED, STRINGS, ...(at > 0 ? [all.slice(0, 1)] : [])]);
        countsOn = values === NUMBERS;
        const value = this.random.pick(at === 0 && values === COMPUTED ? STRINGS : values);
        return `${member} = ${this.numbered(value)}`;
      },
    );
    return `enum ${name} { ${members.join(", ")} }`;
  }

  block(name: string, path: string, depth: number): string {
    const declared = new Set<string>();
    const statement = (): string => {
      const member = this.random.pick([...Object.keys(DECLARATIONS), "A", "B", "E", "", "", "", "", ""]);
      if (member === "") return `later.push(() => ${this.numbered(this.random.pick(USES))});`;
      const key = `${path}.${member}`;
      const isNamespace = member === "A" || member === "B";
      if (isNamespace && depth > 0) return `export ${this.block(member, key, depth - 1)}`;
      if (isNamespace || declared.has(member)) return this.numbered("export type T¶ = never;");
      declared.add(member);
      const exports = !this.exported.has(key) && this.random.below(4) > 0;
      if (exports) this.exported.add(key);
      const forms = DECLARATIONS[member as keyof typeof DECLARATIONS];
      return (exports ? "export " : "") + (forms ? this.numbered(this.random.pick(forms)) : this.enum("E"));
    };
    return `namespace ${name} { later.push(() => x); ${this.random.several(7, statement).join(" ")} }`;
  }

  case(name: string): string {
    const start = this.random.pick([
      () => "",
      () => this.block(`${name}.A`, `${name}.A`, 1),
      () => `${this.enum(name)} ${this.enum(name, "N")}`,
    ])();
    return [start, this.block(name, name, 2), this.block(name, name, 2)].join(" ");
  }
}

export function typescriptProgram(count: number, random: Random): string {
  const cases = Array.from({ length: count }, (_, at) => {
    const text = new Writer(random).case(`Case${at}`);
    // `tsc` refuses a use of an enum before its declaration.
    const before = text.startsWith("enum") ? "" : `all.push(["too early", typeof Case${at}]);`;
    return `${before}\n${text}\nall.push([${JSON.stringify(text)}, outcome(Case${at})]);`;
  });
  return `${SETTING} const all: unknown[] = [];\n${cases.join("\n")}\nexport default { on: { go: () => all } };`;
}

export function compiledByTsc(sources: string[]): string[] {
  const cwd = mkdtempSync(join(tmpdir(), "tidewell-differential-"));
  try {
    for (const [at, source] of sources.entries()) writeFileSync(join(cwd, `${at}.mts`), source);
    const compilerOptions = { target: "es2022", noCheck: true, types: [] };
    writeFileSync(join(cwd, "tsconfig.json"), JSON.stringify({ compilerOptions }));
    execFileSync(TSC, { cwd, stdio: ["ignore", 2, 2] });
    return sources.map((_, at) => readFileSync(join(cwd, `${at}.mjs`), "utf8"));
  } finally {
    rmSync(cwd, { recursive: true });
  }
}
