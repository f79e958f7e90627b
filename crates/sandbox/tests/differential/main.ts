// `tsx main.ts language|made|kept|patterns|statements|typescript|sorting|worker|packages FIRST_SEED COUNT` prints programs,
// each with payloads and the results that Node.js gives for them, one a line.
// ../programs/differential.rs runs the same in the sandbox.

import { fileURLToPath } from "node:url";
import { type BuildOptions, buildSync } from "esbuild";
import { expressions, makingProgramOf, PAYLOAD, programOf } from "./language.js";
import { patternsProgram } from "./patterns.js";
import { Random } from "./random.js";
import { statementsProgram } from "./statements.js";
import { compiledByTsc, typescriptProgram } from "./typescript.js";

const EXPRESSIONS_IN_A_PROGRAM = 200;
const TEXTS_IN_A_PROGRAM = 16;
const PATTERNS_IN_A_PROGRAM = 50;
const FUNCTIONS_IN_A_PROGRAM = 40;
const NAMESPACES_IN_A_PROGRAM = 20;

// The language leaves it to each engine whether to name the time zone.
for (const method of ["toString", "toTimeString"] as const) {
  const named = Date.prototype[method];
  Date.prototype[method] = function () {
    return named.call(this).replace(/ \(.*/, "");
  };
}

async function print(
  source: string,
  inputs: { seed: number; payload: string }[],
  javascript = source,
): Promise<void> {
  const { default: program } = await import(
    `data:text/javascript;base64,${Buffer.from(javascript).toString("base64")}`
  );
  const runs = [];
  for (const it of inputs)
    runs.push({ ...it, expected: await program.on.go(undefined, JSON.parse(it.payload)) });
  console.log(JSON.stringify({ source, runs }));
}

const [topic, first, count] = process.argv.slice(2);
const seeds = Array.from({ length: Number(count) }, (_, index) => Number(first) + index);
if (topic === "language") {
  for (const seed of seeds) {
    const source = programOf(expressions(EXPRESSIONS_IN_A_PROGRAM, new Random(seed)));
    await print(source, [{ seed, payload: PAYLOAD }]);
  }
} else if (topic === "made" || topic === "kept") {
  for (const seed of seeds) {
    const random = new Random(seed);
    const texts = Array.from({ length: TEXTS_IN_A_PROGRAM }, () => expressions(8, random));
    const runs = Array.from({ length: topic === "kept" ? 4 : 1 }, () => ({ seed, payload: PAYLOAD }));
    await print(makingProgramOf(texts, topic === "kept"), runs);
  }
} else if (topic === "patterns") {
  for (const seed of seeds)
    await print(patternsProgram(PATTERNS_IN_A_PROGRAM, new Random(seed)), [{ seed, payload: "0" }]);
} else if (topic === "statements") {
  for (const seed of seeds)
    await print(statementsProgram(FUNCTIONS_IN_A_PROGRAM, new Random(seed)), [{ seed, payload: "0" }]);
} else if (topic === "typescript") {
  const sources = seeds.map((seed) => typescriptProgram(NAMESPACES_IN_A_PROGRAM, new Random(seed)));
  const compiled = compiledByTsc(sources);
  for (const [at, seed] of seeds.entries())
    await print(sources[at] ?? "", [{ seed, payload: "0" }], compiled[at]);
} else {
  const entryPoints = [fileURLToPath(new URL(`${topic}.ts`, import.meta.url))];
  const options = {
    bundle: true,
    format: "esm",
    platform: "browser",
    conditions: ["workerd", "worker", "production", "module"],
    define: { "process.env.NODE_ENV": '"production"' },
    keepNames: true,
    sourcemap: "inline",
    sourcesContent: false,
    write: false,
  } satisfies BuildOptions;
  const [bundle] = buildSync({ entryPoints, ...options }).outputFiles;
  await print(
    bundle?.text ?? "",
    seeds.map((seed) => ({ seed, payload: String(seed) })),
  );
}
