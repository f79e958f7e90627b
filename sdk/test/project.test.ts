// `tidewell init`, `dev` and `deploy`, in a folder outside the repository.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { get } from "node:http";
import { basename, dirname, join } from "node:path";
import { after, test } from "node:test";
import { Client } from "tidewell";
import { BINARY, eventually, ROOT, reservePorts, run, Service, scratchFolder } from "./support.js";

const folder = join(scratchFolder(), "a project");
const port = await reservePorts();
const OTHER_ORIGIN = "http://localhost:5173";
const tidewell = (...args: string[]) => run(BINARY, args, folder);
const read = (path: string) => readFileSync(join(folder, path), "utf8");

function write(path: string, text: string) {
  mkdirSync(dirname(join(folder, path)), { recursive: true });
  writeFileSync(join(folder, path), text);
}

/** Sends the path and headers exactly as given, which `fetch` does not. */
async function ask(path: string, headers = {}) {
  const [response] = await once(get({ host: "127.0.0.1", port, path, headers }), "response");
  const text = Buffer.concat(await response.toArray()).toString();
  return { status: response.statusCode, allowed: response.headers["access-control-allow-origin"], text };
}

await run(BINARY, ["init", folder, "--space", "team"]);
const dev = new Service(BINARY, ["dev", "--port", `${port}`, "--allow-origin", OTHER_ORIGIN], folder);
after(() => dev.stop());
await dev.prints(/Deployed team\/tasks[\s\S]*Ready at/);
const client = new Client(JSON.parse((await ask("/session?user=ada")).text));

test("init overwrites nothing, and takes the package from no registry", async () => {
  write("web/main.ts", `// mine\n${read("web/main.ts")}`);
  await assert.rejects(tidewell("init"), /exists already/);
  await tidewell("init", "--sdk-only");
  assert.match(read("web/main.ts"), /^\/\/ mine/);
  assert.equal(JSON.parse(read("package.json")).dependencies.tidewell, "file:vendor/tidewell");
  assert.ok(JSON.parse(read("package.json")).dependencies.typescript, "`npm ci --omit=dev` builds it too");
  assert.equal(read("vendor/tidewell/src/client.ts"), readFileSync(join(ROOT, "sdk/src/client.ts"), "utf8"));
});

test("with nothing installed, programs run and the page says what to do", async () => {
  const id = await client.program("tasks").call("add", { title: "Water the plants" });
  assert.equal((await client.get(id)).addedBy, "ada");
  await dev.prints(/tasks: added Water the plants/);
  assert.equal(await run(BINARY, ["get", "@tasks/open"], folder, {}), "1");
  assert.match(await run(BINARY, ["deploy"], folder, {}), /Deployed team\/tasks/);
  assert.match((await ask("/")).text, /<title>Tasks[\s\S]*data-build/);
  assert.match((await ask("/main.js")).text, /npm install/);
});

test("the page's token has every right of a user", async () => {
  const { token } = JSON.parse((await ask("/session")).text);
  const { can } = JSON.parse(Buffer.from(token.split(".")[1], "base64url").toString());
  assert.deepEqual(can, ["read", "write", "post", "query"]);
});

test("only allowed pages get a token, and only the page's files are served", async () => {
  assert.equal((await ask("/session", { origin: OTHER_ORIGIN })).allowed, OTHER_ORIGIN);
  for (const headers of [{ origin: "http://localhost:1" }, { host: `localhost.example:${port}` }]) {
    const { status, allowed } = await ask("/session", headers);
    assert.deepEqual([status, allowed], [403, undefined]);
  }
  write("web/.env", "hidden");
  for (const path of ["/../tidewell.json", "/%2e%2e/tidewell.json", "/..%2ftidewell.json", "/.env"]) {
    assert.equal((await ask(path)).status, 404, path);
  }
  await assert.rejects(tidewell("dev", "--allow-origin", "*"), /an origin on this machine/);
});

test("a save that does not compile is shown, and the last good code goes on", async () => {
  const good = read("programs/tasks.ts");
  write("programs/tasks.ts", `\nconst a = ;${good}`);
  await dev.prints(/programs\/tasks.ts:2:11/);
  await eventually("the page to hear", async () => (await ask("/_tidewell/build")).text.includes("ts:2:11"));
  await client.program("tasks").call("add", { title: "Still there" });
  write("programs/tasks.ts", good.replace("on: {", "on: { boom() { throw new Error('boom'); },"));
  await dev.prints(/Deployed team\/tasks/);
  await assert.rejects(client.program("tasks").call("boom"), { code: "handler_threw" });
  await dev.prints(/failed tasks\/boom.*boom[\s\S]*at boom \(programs\/tasks.ts:9:/);
});

test("several files and a package are bundled, and errors name their own file and line", async () => {
  write("node_modules/shout/package.json", "{}");
  write("node_modules/shout/index.js", "module.exports = (text) => text.toUpperCase();");
  write(
    "lib/check.ts",
    "type T = string;\n\nexport function check(it: T) {\n  if (!it) throw new Error('empty');\n}",
  );
  write(
    "programs/loud.ts",
    `import { program } from "tidewell";\nimport shout from "shout";\nimport { check } from "../lib/check";
    export default program({ on: { say(ctx, text: string) {\n check(text);\n return [shout(text), ctx.config]; } } });`,
  );
  await assert.rejects(tidewell("deploy", "programs/loud.ts"), /loud.ts:2:19.*install --save-dev esbuild/);
  mkdirSync(join(folder, "node_modules/.bin"));
  symlinkSync(join(ROOT, "node_modules/.bin/esbuild"), join(folder, "node_modules/.bin/esbuild"));
  const entry = '{ "source": "programs/loud.ts", "config": 9007199254740993, "acceptFrom": ["team"] }';
  write("tidewell.json", `{ "space": "team", "programs": { "loud": ${entry}, "other/loud": ${entry} } }`);
  await dev.prints(/Deployed team\/loud[\s\S]*Deployed other\/loud/);
  assert.deepEqual(await client.program("loud").call("say", "hi"), ["HI", 2n ** 53n + 1n]);
  const programStack = /at check \(lib\/check.ts:4:\d+\)\n.*at say \(programs\/loud.ts:5:/;
  await assert.rejects(client.program("loud").call("say", ""), { programStack });

  write("lib/check.ts", "export function check() {}\n\nthrow new Error('at the top');");
  await dev.prints(/lib\/check.ts:3:\d+: .*at the top/);
  write("lib/check.ts", "export function check( {}");
  await dev.prints(/esbuild failed[\s\S]*lib\/check.ts:1:/);
  await assert.rejects(
    tidewell("deploy"),
    (error) => /check.ts:1:/.test(`${error}`) && !/node:/.test(`${error}`),
  );
  write("lib/check.ts", "export function check() {}");
  await dev.prints(/No more errors/);
});

test("saving an imported text deploys it, and what was rolled back or deleted is deployed again", async () => {
  write("mail.ts", 'import mail from "./lib/mail.txt";\nexport default { on: { read: () => mail } };');
  write("tidewell.json", '{ "space": "team", "programs": { "post/mail": { "source": "mail.ts" } } }');
  await dev.prints(/Could not resolve ".\/lib\/mail.txt"/);
  write("lib/mail.txt", "first");
  await dev.prints(/Deployed post\/mail/);
  write("lib/mail.txt", "second");
  await dev.prints(/Deployed post\/mail/);
  assert.equal(await tidewell("post", "post/mail/read"), '"second"');

  await tidewell("rollback", "--space", "post", "mail");
  write("lib/mail.txt", "second");
  await dev.prints(/Deployed post\/mail/);
  assert.equal(await tidewell("post", "post/mail/read"), '"second"');

  await tidewell("spaces", "delete", "post", "--yes");
  write("unrelated.ts", "");
  await dev.prints(/Deployed post\/mail/);
  await tidewell("programs", "--space", "post", "remove", "mail");
  write("unrelated.ts", " ");
  await dev.prints(/Deployed post\/mail/);
});

test("a save counts in a hidden or linked folder, under any name, and after an error", async () => {
  const runs = (result: number) =>
    eventually(`version ${result}`, async () => (await tidewell("post", "any/p/v")) === `${result}`);
  const program = (result: string) => `export default { on: { v: () => ${result} } };`;
  write(".hidden/p.ts", program("1"));
  write("tidewell.json", '{ "space": "team", "programs": { "any/p": { "source": ".hidden/p.ts" } } }');
  await dev.prints(/Deployed any\/p/);
  write(".hidden/p.ts", program("2"));
  await runs(2);

  symlinkSync(scratchFolder(), join(folder, "linked"));
  for (const [at, file] of [".settings.json", "linked/a.json", "rules.geojson"].entries()) {
    write(file, "{");
    write(".hidden/p.ts", `import v from "../${file}" with { type: "json" };\n${program("v")}`);
    await dev.prints(new RegExp(`${basename(file)}.*:1:1:`));
    for (const version of [10 + at, 20 + at]) {
      write(file, `${version}`);
      await runs(version);
    }
  }

  write(".hidden/p.ts", `import v from "./later";\n${program("v")}`);
  await dev.prints(/Could not resolve ".\/later"/);
  write(".hidden/later.ts", "export default 3;");
  await runs(3);
});

test("what is taken out of the project file is gone, and mistakes in it are named", async () => {
  write("tidewell.json", '{ "space": "team", "programs": { "loud": { "sorce": "programs/loud.ts" } } }');
  await dev.prints(/tidewell.json: unknown field `sorce`/);
  await assert.rejects(tidewell("get", "count"), /unknown field `sorce`/);
  write("tidewell.json", read("tidewell.json").replace("sorce", "source"));
  await dev.prints(/Deployed team\/loud/);
  const loud = JSON.parse((await tidewell("programs", "--json")).split("\n")[0] ?? "");
  assert.deepEqual([loud.name, loud.config, loud.acceptFrom], ["loud", {}, []]);
});

test("upgrade moves every program that shares the code", async () => {
  const source = (result: number) => `export default { on: { version: () => ${result} } };`;
  write("v.ts", source(1));
  for (const name of ["a", "b"]) await tidewell("deploy", "v.ts", "--program", name);
  write("v.ts", source(2));
  await tidewell("upgrade", "--from", "a", "v.ts");
  assert.equal(await tidewell("post", "b/version"), "2");
  await tidewell("programs", "remove", "b");
  await assert.rejects(tidewell("upgrade", "--from", "b", "v.ts"), /not_found/);
});

test("a program gets a package's build for a worker in production", async () => {
  const exports = { worker: { production: "./worker.js", default: "./page.js" }, browser: "./page.js" };
  write("node_modules/builds/package.json", JSON.stringify({ exports: { module: exports } }));
  write("node_modules/builds/worker.js", "export default process.env.NODE_ENV;");
  write("node_modules/builds/page.js", "export default document.title;");
  write("built.ts", "import mode from 'builds'; export default { derive: { mode: () => mode } };");
  await tidewell("deploy", "built.ts");
  assert.equal(await tidewell("get", "@built/mode"), '"production"');
});

test("even a killed dev leaves no nodes, and the next finds the data", async (t) => {
  await dev.stop("SIGKILL");
  const again = await eventually("the old cluster to stop", async () => {
    const again = new Service(BINARY, ["dev", "--json", "--port", `${port}`], folder);
    await eventually("a start or an end", () => again.output.includes('"page"') || !again.isRunning);
    return again.isRunning && again;
  });
  t.after(() => again.stop());
  assert.equal(await client.get("@tasks/open"), 2);
  assert.equal(JSON.parse(again.output.split("\n")[0] ?? "").program, "loud");
});
