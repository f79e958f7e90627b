// The type check of a new project knows which globals a program has.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { BINARY, ROOT, run, scratchFolder } from "./support.js";

const folder = join(scratchFolder(), "project");
const tsc = (project: string) => run(join(ROOT, "node_modules/.bin/tsc"), ["-p", project], folder);

const PROGRAM = `
export const have = [
  new URL("a:b").searchParams.get("c"),
  new TextDecoder().decode(crypto.getRandomValues(new TextEncoder().encode(btoa("a")))),
  new Intl.NumberFormat(new Intl.Locale("de"), { roundingMode: "halfEven" }).formatToParts(1).at(0),
  console.log(structuredClone(crypto.randomUUID())),
  new Promise((resolve) => clearTimeout(setTimeout(resolve, 0))),
  crypto.subtle.digest("SHA-256", Buffer.from("a")).then((it) => Buffer.from(it).readUInt32BE(4)),
  new Response(new Blob(["a"]).stream().pipeThrough(new TextDecoderStream()).pipeThrough(new TextEncoderStream())),
  [...new Request("a:b", { body: new FormData(), signal: new AbortController().signal }).headers],
];
${[
  "fetch('/')",
  "setTimeout(() => {}, 1000)",
  "document",
  "process",
  "crypto.subtle.encrypt",
  "new Intl.Segmenter()",
  "new Intl.DisplayNames('en', { type: 'region' })",
]
  .map((missing) => `// @ts-expect-error\n${missing};`)
  .join("\n")}`;

test("programs have only the sandbox's globals, and the page has a browser's", async () => {
  await run(BINARY, ["init", folder]);
  mkdirSync(join(folder, "node_modules/@types"), { recursive: true });
  symlinkSync(join(folder, "vendor/tidewell"), join(folder, "node_modules/tidewell"));
  const { dependencies, devDependencies } = JSON.parse(readFileSync(join(ROOT, "sdk/package.json"), "utf8"));
  for (const name of Object.keys({ ...dependencies, ...devDependencies })) {
    symlinkSync(join(ROOT, "node_modules", name), join(folder, "node_modules", name));
  }
  writeFileSync(join(folder, "programs/globals.ts"), PROGRAM);
  for (const project of ["vendor/tidewell", ".", "web"]) assert.equal(await tsc(project), "", project);
});
