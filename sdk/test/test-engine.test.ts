// The process behind `tidewell/test`: how it starts, and that nothing of it stays.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, utimesSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { testCluster } from "tidewell/test";
import { BINARY, ENV, eventually, ROOT, run, scratchFolder } from "./support.js";

const programs = { relay: join(ROOT, "sdk/test/relay.ts") };
/** It never closes its cluster, and has nothing left to do once its input ends. */
const RUNNER = `
  import { testCluster } from "tidewell/test";
  const cluster = await testCluster(${JSON.stringify({ programs })});
  await cluster.client("a").program("relay").call("repeat", { delayMs: 1 });
  await cluster.advance(3);
  console.log("ready");
  process.stdin.resume();`;

function about(pid: string | number, file: string): string {
  try {
    return readFileSync(`/proc/${pid}/${file}`, "utf8");
  } catch {
    return "";
  }
}

/** The engine comes first, and then its compilers. */
function tidewellsUnder(parent: number | undefined): number[] {
  const isOne = (pid: string) =>
    about(pid, "status").includes(`\nPPid:\t${parent}\n`) &&
    /test-engine|tidewell-compiler/.test(about(pid, "cmdline"));
  const children = readdirSync("/proc").filter(isOne).map(Number);
  return [...children, ...children.flatMap(tidewellsUnder)];
}

async function startRunner(t: TestContext, temporary = scratchFolder()) {
  const runner = spawn(process.execPath, ["--import", "tsx", "--input-type=module", "--eval", RUNNER], {
    cwd: ROOT,
    env: { ...ENV, TIDEWELL_BIN: BINARY, TMPDIR: temporary },
    stdio: ["pipe", "pipe", "inherit"],
    detached: true,
  });
  t.after(() => runner.kill());
  const [first] = await Promise.race([once(runner.stdout, "data"), once(runner, "exit")]);
  assert.equal(`${first}`, "ready\n");
  const pids = tidewellsUnder(runner.pid);
  const folders = () => readdirSync(temporary).filter((name) => name.startsWith("tidewell"));
  const ended = () => eventually("its processes to end", () => pids.every((pid) => !about(pid, "cmdline")));
  assert.ok(runner.pid && pids[0] && folders().length > 0);
  return { runner, group: -runner.pid, engine: pids[0], folders, ended };
}

type Started = Awaited<ReturnType<typeof startRunner>>;

for (const [how, end] of Object.entries({
  "ends without closing": ({ runner }: Started): unknown => runner.stdin.end(),
  "is killed with its whole group": ({ group }: Started): unknown => process.kill(group, "SIGKILL"),
  "sees its engine killed": ({ engine }: Started): unknown => process.kill(engine, "SIGKILL"),
})) {
  test(`a runner that ${how} leaves no process or folder`, async (t) => {
    const started = await startRunner(t);
    assert.doesNotMatch(about(started.engine, "maps"), /\/dev\/shm\/tidewell/);
    end(started);
    await started.ended();
    await eventually("its folder to go", () => started.folders().length === 0);
  });
}

test("if both are killed, a later start removes that folder and no living engine's", async (t) => {
  const temporary = scratchFolder();
  const killed = await startRunner(t, temporary);
  const [abandoned] = killed.folders();
  await startRunner(t, temporary);
  process.kill(killed.group, "SIGSTOP");
  for (const pid of [killed.engine, killed.group]) process.kill(pid, "SIGKILL");
  await killed.ended();
  const before = killed.folders();
  for (const name of before) utimesSync(join(temporary, name), 0, 0);
  const after = (await startRunner(t, temporary)).folders();
  assert.deepEqual([before.filter((name) => !after.includes(name)), after.length], [[abandoned], 2]);
});

test("closing ends an engine that hangs", async () => {
  const cluster = await testCluster({ binary: BINARY, programs });
  const [engine = assert.fail()] = tidewellsUnder(process.pid);
  process.kill(engine, "SIGSTOP");
  await cluster.close();
  assert.equal(about(engine, "cmdline"), "");
});

test("clusters that run at once share neither data, time nor tokens", async (t) => {
  const use = async (now: number) => {
    const cluster = await testCluster({ binary: BINARY, programs, now });
    t.after(() => cluster.close());
    const client = cluster.client("a");
    await client.program("relay").call("pass", [{ note: `${now}`, delayMs: 100 }]);
    await cluster.advance(100);
    assert.deepEqual(await client.get("notes"), [[`${now}`, now + 100]]);
    return cluster;
  };
  const [one, other] = await Promise.all([use(0), use(1), ...[2, 3, 4, 5, 6, 7].map(use)]);
  const headers = { authorization: `Bearer ${other.token}` };
  assert.equal((await fetch(`${one.url}/v1/cluster`, { headers })).status, 401);
});

test("the engine takes nothing that leads to a real cluster, and a node takes no time", async () => {
  for (const flag of ["--data", "--seed", "--secret-file", "--listen", "--http"]) {
    await assert.rejects(run(BINARY, ["test-engine", flag, "x"]), /unexpected argument/);
  }
  await assert.rejects(run(BINARY, ["node", "--now", "0"]), /unexpected argument '--now'/);
});

test("a missing binary, and a program that does not compile, are named", async () => {
  const folder = scratchFolder();
  const missing = { code: "no_binary", message: /ENOENT.*PATH.*TIDEWELL_BIN/ };
  await assert.rejects(testCluster({ binary: join(folder, "tidewell"), programs }), missing);
  const bad = join(folder, "bad.ts");
  writeFileSync(bad, "\nconst a = ;");
  const refused = { code: "not_deployed", message: /the program bad: .*bad.ts:2:11/ };
  await assert.rejects(testCluster({ binary: BINARY, programs: { bad } }), refused);
});
