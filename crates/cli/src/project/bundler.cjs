// Runs esbuild for bundler.rs, since only its API takes a file's text from elsewhere than the disk.

const { existsSync, readFileSync, realpathSync, statSync } = require("node:fs");
const { createRequire } = require("node:module");
const { resolve } = require("node:path");
const querystring = require("node:querystring");

const [esbuild, entry, options, changes] = JSON.parse(readFileSync(0, "utf8"));
const texts = new Map(Object.entries(changes.texts).map(([path, text]) => [resolve(path), text]));
const scripts = new Set(changes.scripts.map((path) => resolve(path)));

const loaded = [];

function load({ path, with: attributes }) {
  if (attributes?.type) return;
  loaded.push(path);
  if (texts.has(path)) return { contents: texts.get(path), loader: "default" };
  if (!scripts.has(path) || !/\.c?js$/.test(path)) return;
  // Latin-1 keeps every byte. The sandbox's engine knows this directive, and others pass over it.
  const text = readFileSync(path, "latin1").replace(/^#!/, "//");
  // Only a file that names `module` gets a function of its own.
  return { contents: Buffer.from(`"use sloppy";${text}\n;module;`, "latin1"), loader: "default" };
}

function setup(build) {
  build.onLoad({ filter: /./, namespace: "file" }, load);
  // lodash/fp asks for this copy, in which the compiler would not know lodash's read of the clock.
  build.onResolve({ filter: /^\.\/lodash\.min$/ }, ({ importer, kind, resolveDir }) =>
    importer.endsWith("/lodash/fp.js") ? build.resolve("./lodash", { kind, resolveDir }) : undefined,
  );
}

function withSources(bundle) {
  if (options.sourcesContent === false) return bundle;
  const mapStart = bundle.lastIndexOf(",") + 1;
  const map = JSON.parse(Buffer.from(bundle.slice(mapStart), "base64"));
  // esbuild never ends if it is to embed a file that stops within a character. A package may omit its sources.
  map.sourcesContent = map.sources.map((url) => {
    const path = querystring.unescape(url);
    return existsSync(path) && statSync(path).isFile() ? readFileSync(path, "utf8") : null;
  });
  return `${bundle.slice(0, mapStart)}${Buffer.from(JSON.stringify(map)).toString("base64")}\n`;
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
    plugins: [{ name: "tidewell", setup }],
    ...options,
    sourcesContent: false,
  })
  .then(
    ({ outputFiles, metafile: { inputs, outputs } }) => {
      const kept = Object.entries(Object.values(outputs)[0].inputs).filter(([, it]) => it.bytesInOutput > 0);
      console.log(JSON.stringify({ text: withSources(outputFiles[0].text), inputs, kept: kept.map(([name]) => name) }));
    },
    (error) => {
      // esbuild has printed its own.
      if (!error.errors) console.error(error.message);
      console.log(JSON.stringify(loaded));
      process.exitCode = 1;
    },
  );
