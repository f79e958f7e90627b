// `npm test`: runs the given test files within limits of time, and leaves no process or scratch file of theirs.
import { mkdtempSync, readdirSync, readFileSync, rmSync, statfsSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { run } from "node:test";
import { spec } from "node:test/reporters";

const FILE_LIMIT_S = 900;
const RUN_LIMIT_S = 1200;
const FULL_DISK_LIMIT_S = 60;

const folder = mkdtempSync(join(tmpdir(), "tidewell-tests-"));
// Every process of the run inherits it, even one that has left its parent and its group.
process.env.TEST_RUN_FOLDER = folder;
process.execArgv.push("--import", new URL("watchdog.js", import.meta.url).href);

function endOwnProcesses(): void {
  for (const pid of readdirSync("/proc").map(Number).filter(Boolean)) {
    const read = (file: string) => readFileSync(`/proc/${pid}/${file}`, "utf8").split("\0");
    try {
      if (!read("environ").includes(`TEST_RUN_FOLDER=${folder}`)) continue;
      console.error(`Ending ${read("cmdline").join(" ").slice(-160)}`);
      process.kill(pid, "SIGKILL");
    } catch {
      // It has just ended, or is another user's.
    }
  }
}

function stop(why: string): never {
  console.error(`Error: the tests were stopped, because ${why}`);
  process.exit(1);
}

let [leastFreeMiB, secondsFull] = [Infinity, 0];

/** Within its reserve, a store refuses writes, so each test would wait out its patience. */
function checkDisk(): void {
  const { bavail, blocks, bsize } = statfsSync(folder);
  const inMiB = (count: number) => Math.floor((count * bsize) / 2 ** 20);
  const reserve = Math.max(32, Math.min(inMiB(blocks) / 10, 4096));
  leastFreeMiB = Math.min(leastFreeMiB, inMiB(bavail));
  secondsFull = inMiB(bavail) < reserve ? secondsFull + 1 : 0;
  if (secondsFull > (process.exitCode ? 0 : FULL_DISK_LIMIT_S)) stop("the disk is too full for a store");
}

checkDisk();
setInterval(checkDisk, 1000);
setTimeout(() => stop(`they have taken ${RUN_LIMIT_S} s`), RUN_LIMIT_S * 1000);
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => stop(`of ${signal}`));
process.on("exit", (code) => {
  endOwnProcesses();
  if (code) console.error(`The least free disk in ${tmpdir()} was ${leastFreeMiB} MiB.`);
  rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
});

const files = process.argv.slice(2).map((file) => resolve(file));
const results = run({ files: files.sort(), concurrency: 6, timeout: FILE_LIMIT_S * 1000 });
results.on("test:fail", () => {
  process.exitCode = 1;
});
for await (const text of results.pipe(new spec())) {
  await new Promise((written) => process.stdout.write(text, written));
}
process.exit();
