// Runs esbuild for bundler.rs, since only its API takes a file's text from elsewhere than the disk.

const { existsSync, readFileSync, realpathSync, statSync } = require("node:fs");
const { createRequire, SourceMap } = require("node:module");
const { resolve } = require("node:path");
const querystring = require("node:querystring");

const [esbuild, entry, options, changes] = JSON.parse(readFileSync(0, "utf8"));
const texts = new Map(Object.entries(changes.texts).map(([path, text]) => [resolve(path), text]));
const scripts = new Set(changes.scripts.map((path) => resolve(path)));

function load({ path, with: attributes }) {
  if (attributes?.type) return;
  if (texts.has(path)) return { contents: texts.get(path), loader: "default" };
  if (!scripts.has(path) || !/\.c?js$/.test(path)) return;
  // Latin-1 keeps every byte. The sandbox's engine knows this directive, and others pass over it.
  const text = readFileSync(path, "latin1").replace(/^#!/, "//");
  return { contents: Buffer.from(`"use sloppy";${text}`, "latin1"), loader: "default" };
}

// esbuild makes a `var` of each top-level `const`, `let` and `class`, which gives `undefined` if it is read too early.
function withDeadZones(bundle, inputs) {
  const mapStart = bundle.lastIndexOf(",") + 1;
  const map = JSON.parse(Buffer.from(bundle.slice(mapStart), "base64"));
  // esbuild never ends if it is to embed a file that stops within a character. A package may omit its sources.
  map.sourcesContent = map.sources.map((url) => {
    const path = querystring.unescape(url);
    return existsSync(path) && statSync(path).isFile() ? readFileSync(path, "utf8") : null;
  });
  const origins = new SourceMap(map);
  const linesOf = (text) => text.split(/(?<=[\n\u2028\u2029]|\r(?!\n))/);
  const files = new Map(map.sources.map((name, at) => [name, linesOf(map.sourcesContent[at] ?? "")]));
  const lines = linesOf(bundle.slice(0, mapStart)).map((line, at) => {
    const origin = /^var ([[{]|\S+ = )/.test(line) && origins.findEntry(at, 0);
    // A file with a map of its own may have been built with `var`.
    if (origin.generatedLine !== at || !(querystring.unescape(origin.originalSource ?? "") in inputs)) return line;
    const written = files.get(origin.originalSource)?.[origin.originalLine]?.slice(origin.originalColumn);
    return /^(export\s+)?(default\s+)?(const(?!\s+enum\s)|let|(abstract\s+)?class)[\s[{]/.test(written)
      ? line.replace("var", "let")
      : line;
  });
  if (options.sourcesContent === false) delete map.sourcesContent;
  return `${lines.join("")}${Buffer.from(JSON.stringify(map)).toString("base64")}\n`;
}

createRequire(realpathSync(esbuild))("esbuild")
  .build({
    entryPoints: [entry],
    bundle: true,
    format: "esm",
    // Like the sandbox, it has none of Node's modules.
    platform: "browser",
    sourcemap: "inline",
    logLevel: "error",
    color: false,
    metafile: true,
    write: false,
    plugins: [{ name: "tidewell", setup: (build) => build.onLoad({ filter: /./, namespace: "file" }, load) }],
    ...options,
    sourcesContent: false,
  })
  .then(
    ({ outputFiles, metafile }) => console.log(JSON.stringify({ text: withDeadZones(outputFiles[0].text, metafile.inputs), inputs: metafile.inputs })),
    (error) => {
      // esbuild has printed its own.
      if (!error.errors) console.error(error.message);
      process.exitCode = 1;
    },
  );
