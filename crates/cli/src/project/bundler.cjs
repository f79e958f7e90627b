// Runs esbuild for bundler.rs, since only its API takes a file's text from elsewhere than the disk.

const { readFileSync, realpathSync } = require("node:fs");
const { createRequire } = require("node:module");
const { resolve } = require("node:path");

const [esbuild, entry, options, standIns] = JSON.parse(readFileSync(0, "utf8"));
const texts = new Map(Object.entries(standIns).map(([path, text]) => [resolve(path), text]));

const load = ({ path, with: attributes }) =>
  texts.has(path) && !attributes?.type
    ? { contents: texts.get(path), loader: path.endsWith("x") ? "tsx" : "ts" }
    : undefined;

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
    plugins: [{ name: "tidewell", setup: (build) => build.onLoad({ filter: /\.[cm]?tsx?$/, namespace: "file" }, load) }],
    ...options,
  })
  .then(
    ({ outputFiles, metafile }) => console.log(JSON.stringify({ text: outputFiles[0].text, inputs: metafile.inputs })),
    (error) => {
      // esbuild has printed its own.
      if (!error.errors) console.error(error.message);
      process.exitCode = 1;
    },
  );
