// A PostgreSQL of the test's own, which listens only on a socket in its folder.
import { chmodSync, chownSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { run, Service } from "./support.js";

/** Debian keeps the server's programs off the PATH. */
const DEBIANS = "/usr/lib/postgresql";

/** Returns its URL. */
export async function startPostgres(t: TestContext): Promise<string> {
  const version = existsSync(DEBIANS) ? readdirSync(DEBIANS).sort().at(-1) : undefined;
  const program = (name: string) => (version ? join(DEBIANS, version, "bin", name) : name);
  const folder = mkdtempSync(join(tmpdir(), "tidewell-postgres-"));
  chmodSync(folder, 0o700);
  // It refuses to run as root.
  const asUser =
    process.getuid?.() === 0 ? ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] : [];
  if (asUser.length > 0) chownSync(folder, Number(await run("id", ["-u", "postgres"])), 0);
  const data = join(folder, "data");
  const init = [
    "--pgdata",
    data,
    "--username=test",
    "--auth=trust",
    "--encoding=UTF8",
    "--locale=C",
    "--no-sync",
  ];
  await run("env", [...asUser, program("initdb"), ...init], folder);
  const flags = ["-D", data, "-k", folder, "-c", "listen_addresses="];
  const server = new Service("env", [...asUser, program("postgres"), ...flags], folder);
  t.after(async () => {
    await server.stop("SIGINT");
    rmSync(folder, { recursive: true, force: true });
  });
  await server.prints(/ready to accept connections/);
  return `postgresql://test@/postgres?host=${folder}`;
}
