// Follows pages of the manual as a reader would, each in an empty folder beside a release archive.
//
// | Code block                        | What happens                                                    |
// |-----------------------------------|-----------------------------------------------------------------|
// | First line `// PATH`, `file=PATH` | It is saved. With `prints=TEXT`, the last service must say so.  |
// | `sh`                              | It runs. A command must succeed, or print each `# → TEXT`.      |
// | `sh cluster`                      | The same, after `tidewell cluster up`.                          |
// | `sh foreground`                   | It starts a service. With `alone`, earlier ones are stopped.    |
// | `text`, or `skip` after the name  | Nothing.                                                        |
import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { Client } from "tidewell";
import { Provider } from "./provider.js";
import { BINARY, ENV, eventually, ROOT, reservePorts, run, Service, scratchFolder } from "./support.js";

const CODE_BLOCK = /^```(.*)\n([\s\S]*?)^```$/gm;
const EXPECTATION = /\s*# → (.*)/g;
/** A command, with the lines that continue it or that hold only what it prints. */
const COMMAND = /^\S.*(?:\n\s+\S.*)*/gm;
/** These may be repeated until what a program does by itself has happened. */
const READ = /^tidewell (get|list) /;
const PAGE_PORT = 7399;

const release = scratchFolder();
await run(join(ROOT, "scripts/package"), [dirname(BINARY), release]);

class Reader {
  folder = scratchFolder();
  /** What a reader would put in place of a sample's words. */
  readonly ownWords = new Map<string, string>();
  /** The registry is asked only for what npm's cache lacks. */
  #env: NodeJS.ProcessEnv = {
    ...ENV,
    npm_config_prefer_offline: "true",
    PIP_NO_INDEX: "true",
    PIP_FIND_LINKS: join(ROOT, "target/python/wheels"),
    PATH: `${dirname(BINARY)}:${ENV.PATH}`,
  };
  readonly #state = join(scratchFolder(), "state");
  readonly #services: Service[] = [];
  readonly #saved: string[] = [];

  constructor(readonly port: number) {
    for (const file of readdirSync(release)) copyFileSync(join(release, file), join(this.folder, file));
  }

  async follow(info: string, text: string): Promise<void> {
    const [language, ...words] = info.split(" ");
    const setting = (name: string) => words.find((word) => word.startsWith(`${name}=`))?.split("=")[1];
    const path = setting("file") ?? /^(?:\/\/|#) (\S+\.(?:[jt]s|py))\n/.exec(text)?.[1];
    if (language === "text" || words.includes("skip")) return;
    if (path) return this.#save(path, this.#onOwnPorts(text), setting("prints"));
    assert.equal(language, "sh", `this block is neither saved nor run:\n${text}`);
    if (words.includes("alone")) await this.stop();
    if (words.includes("cluster")) await this.#start("tidewell cluster up");
    if (words.includes("foreground")) return this.#start(text);
    for (const [command] of this.#onOwnPorts(text).matchAll(COMMAND)) await this.#run(command);
  }

  /** Checks the saved TypeScript against the package's own declarations. A page checks its tests for vitest itself. */
  async checkTypes(): Promise<void> {
    const files = this.#saved.filter((path) => path.endsWith(".ts") && !path.endsWith(".spec.ts"));
    if (files.length === 0) return;
    const paths = {
      tidewell: [join(ROOT, "sdk/dist/index.d.ts")],
      ws: [join(ROOT, "node_modules/@types/ws/index.d.ts")],
    };
    const typeRoots = [join(ROOT, "node_modules/@types")];
    const compilerOptions = {
      strict: true,
      noEmit: true,
      module: "preserve",
      types: ["node"],
      typeRoots,
      paths,
    };
    const config = join(scratchFolder(), "tsconfig.json");
    writeFileSync(config, JSON.stringify({ compilerOptions, files }));
    await run(join(ROOT, "node_modules/.bin/tsc"), ["-p", config]).catch(({ stdout }) => assert.fail(stdout));
  }

  async stop(): Promise<void> {
    for (const service of this.#services.splice(0)) await service.stop();
  }

  #onOwnPorts(text: string): string {
    return [...this.ownWords]
      .reduce((text, [word, own]) => text.replaceAll(word, own), text)
      .replace(/\b(7399|740\d)\b/g, (port) => `${this.port + Number(port) - PAGE_PORT}`)
      .replace(/^tidewell dev\b/, `$& --port ${this.port}`)
      .replace(/^tidewell cluster up\b/, `$& --threads 2 --port ${this.port + 1}`);
  }

  async #save(path: string, text: string, news: string | undefined): Promise<void> {
    const file = join(this.folder, path);
    mkdirSync(dirname(file), { recursive: true });
    writeFileSync(file, text);
    this.#saved.push(file);
    if (news) await this.#services.at(-1)?.prints(new RegExp(news));
  }

  async #start(command: string): Promise<void> {
    const service = new Service(
      "bash",
      ["-c", `exec env ${this.#onOwnPorts(command)}`],
      this.folder,
      this.#env,
    );
    this.#services.push(service);
    await service.prints(/Ready at|The cluster serves/);
  }

  /** The folder and the variables carry over to the next command, as in one terminal. */
  async #run(command: string): Promise<void> {
    const expected = [...command.matchAll(EXPECTATION)].map((match) => match[1] as string);
    const script = `set -a\n{ ${command}\n} 2>&1 ${expected.length > 0 ? "" : "|| exit"}\nenv -0 >"$0"`;
    await eventually(command, async () => {
      const output = await run("bash", ["-c", script, this.#state], this.folder, this.#env).catch(
        ({ stdout }) => assert.fail(`${command}\nfailed with:\n${stdout}`),
      );
      const isAsSaid = expected.every((text) => output.includes(text));
      assert.ok(isAsSaid || READ.test(command), `${command}\nprinted:\n${output}`);
      return isAsSaid;
    });
    const variables = readFileSync(this.#state, "utf8").split("\0").filter(Boolean);
    this.#env = Object.fromEntries(variables.map((variable) => variable.split(/=(.*)/s)));
    this.folder = this.#env.PWD as string;
  }
}

async function read(t: TestContext, page: string, prepare?: (reader: Reader) => unknown): Promise<Reader> {
  const reader = new Reader(await reservePorts());
  await prepare?.(reader);
  t.after(() => reader.stop());
  const blocks = [...readFileSync(join(ROOT, page), "utf8").matchAll(CODE_BLOCK)];
  for (const [, info = "", text = ""] of blocks) await reader.follow(info, text);
  await reader.checkTypes();
  return reader;
}

for (const page of [
  "README.md",
  "docs/programs.md",
  "docs/indexes.md",
  "docs/sdk.md",
  "docs/backups.md",
  "docs/change-feeds.md",
  "docs/testing.md",
  "docs/requests.md",
  "docs/schedules.md",
  "docs/traces.md",
  "docs/webhooks.md",
  "docs/releases.md",
  "docs/bulk.md",
]) {
  test(`${page} works as written`, async (t) => void (await read(t, page)));
}

test("docs/python.md works as written, with the wheel", async (t) => {
  const build = ({ folder }: Reader) => run(join(ROOT, "scripts/package-python"), [folder]);
  const { folder } = await read(t, "docs/python.md", build);
  const python = join(folder, ".venv/bin/python");
  await run(join(ROOT, "target/python/bin/mypy"), ["--strict", "--python-executable", python, "."], folder);
});

test("docs/sign-in.md works as written", async (t) => {
  const provider = await Provider.start(t);
  const { idToken } = await provider.signIn("ada");
  await read(t, "docs/sign-in.md", ({ ownWords }) =>
    ownWords.set("https://login.example.com", provider.url).set("$ID_TOKEN", idToken),
  );
});

test("docs/tutorial.md works as written, and ends with a server that the page can use", async (t) => {
  const { port } = await read(t, "docs/tutorial.md");
  const ask = (path: string) => fetch(`http://127.0.0.1:${port}${path}`);
  assert.match(await (await ask("/main.js")).text(), /v1\/connect/);
  const client = new Client(await (await ask("/session")).json());
  const id = await client.program("tasks").call("add", { title: "Ship it" });
  assert.deepEqual([(await client.get(id)).addedBy, await client.get("@tasks/open")], ["ada", 1]);
  await assert.rejects(client.put(id, null), { status: 403 });
});
