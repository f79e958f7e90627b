// The example that keeps PostgreSQL equal to a change feed.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import pg from "pg";
import { Client, parse, stringify } from "tidewell";
import { Admin } from "tidewell/server";
import { startPostgres } from "./postgres.js";
import {
  BINARY,
  ENV,
  eventually,
  PATIENCE_MS,
  ROOT,
  reservePorts,
  run,
  Service,
  scratchFolder,
} from "./support.js";

const TENANTS = 300;
const WRITERS = 6;
const PARTS = ["1/2", "2/2"];
const PROGRAM = `import { program } from "tidewell";
export default program({ on: { move(ctx, to: number) {
  ctx.delete("slot/" + ctx.get("at"));
  ctx.set("slot/" + to, { moves: to });
  ctx.set("at", to);
} } });`;

const below = (end: number) => Math.floor(Math.random() * end);

test("PostgreSQL stays equal to 300 tenants through faults, splits, imports, a restore and a deletion", async (t) => {
  const [dir, files] = [scratchFolder(), scratchFolder()];
  const up = `cluster up --dir ${dir} --threads 2 --port ${await reservePorts()}`;
  const services = [new Service(BINARY, up.split(" "))];
  const nodes = (): { name: string; url: string; pid: number; command: string[] }[] =>
    JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes;
  let [isWriting, writing]: [boolean, Promise<unknown>] = [false, Promise.resolve()];
  t.after(async () => {
    isWriting = false;
    await writing.catch(() => {});
    await db.end();
    for (const service of [...consumers, ...services.reverse()]) await service.stop();
  });
  await services[0]?.prints(/The cluster serves/);
  const tidewell = (line: string) => run(BINARY, [...line.split(" "), "--dir", dir]);
  const access = {
    url: nodes().map((it) => it.url),
    token: await tidewell("token --admin"),
    timeoutMs: PATIENCE_MS,
  };
  const names = Array.from({ length: TENANTS }, (_, number) => `t-${number}`);
  const clients = names.map((space) => new Client({ ...access, space }));
  const [restored, deleted, imported] = [TENANTS - 1, TENANTS - 2, TENANTS - 3];
  const admin = new Admin(access);

  for (const client of clients) await client.commit({ set: { name: client.space, "slot/0": 0, at: 0 } });
  for (const space of names.slice(0, 20)) await admin.deploy(space, "p", { source: PROGRAM });
  const odd = parse("[1e999,0.1234567890123456789]");
  await clients[0]?.put("odd \\0 \0 id", { text: "\0 ' \\", large: 2n ** 64n + 1n, odd });
  await new Client({ ...access, space: "internal" }).put("secret", 1);
  await tidewell("feeds add warehouse --prefix t- --keep 7d");

  const DATABASE_URL = await startPostgres(t);
  const db = new pg.Client({ connectionString: DATABASE_URL });
  await db.connect();
  const TIDEWELL_TOKEN = await tidewell("token --can feed:warehouse");
  const env = { ...ENV, DATABASE_URL, TIDEWELL_TOKEN, TIDEWELL_URL: access.url.join() };
  const example = ["--import", "tsx", "examples/postgres/mirror.ts", "warehouse"];
  const consume = (part: string) => new Service(process.execPath, [...example, part], ROOT, env);
  const consumers = PARTS.map(consume);

  async function killConsumer(at: number) {
    assert.ok(consumers[at]?.isRunning, consumers[at]?.output);
    await consumers[at].stop("SIGKILL");
    return () => {
      consumers[at] = consume(PARTS[at] as string);
    };
  }

  async function write(): Promise<void> {
    while (isWriting) {
      const number = below(below(2) ? 20 : imported);
      const client = clients[number] as Client;
      if (number < 20) await client.program("p").call("move", below(1000));
      else
        await client.commit({
          set: { [`a/${below(9)}`]: below(1e9), at: 1 },
          delete: [`a/${9 + below(3)}`, `b/${below(9)}`],
        });
      if (number >= 20) await client.put(`b/${below(9)}`, { n: below(1e9) });
      await sleep(10);
    }
  }

  /** Has clients write during `trouble`, and then waits for the table to hold just what the spaces do. */
  async function checkThrough(trouble: () => Promise<unknown>): Promise<void> {
    isWriting = true;
    writing = Promise.all(Array.from({ length: WRITERS }, write));
    await trouble();
    await sleep(500);
    isWriting = false;
    await writing;
    const due: string[] = [];
    for (const client of clients) {
      const tenant = await admin.tenant(client.space);
      for await (const { id, value } of client.list("")) {
        due.push(
          [client.space, id.replaceAll("\\", "\\\\").replaceAll("\0", "\\0"), tenant, stringify(value)].join(
            " ",
          ),
        );
      }
    }
    let held: string[] = [];
    const query = "select concat_ws(' ', space, id, tenant, value) as line from documents";
    await eventually("the table", async () => {
      for (const consumer of consumers) assert.ok(consumer.isRunning, consumer.output);
      held = (await db.query(query).catch(() => ({ rows: [] }))).rows.map((row) => row.line);
      return isDeepStrictEqual(held.sort(), due.sort()) || void (await sleep(200));
    }).catch((error) => {
      assert.deepEqual(held, due);
      throw error;
    });
  }

  await t.test("killed consumers", () =>
    checkThrough(async () => {
      for (const at of [0, 1, 0, 1]) {
        await sleep(300 + below(1500));
        (await killConsumer(at))();
      }
    }),
  );

  await t.test("an import, a restore and a deletion, while one consumer is away", () =>
    checkThrough(async () => {
      await tidewell(`backup --to ${join(files, "backup")}`);
      await clients[restored]?.commit({ set: { ghost: 1, name: "wrong" }, delete: ["at"] });
      await eventually(
        "the ghost",
        async () => (await db.query("select from documents where id = 'ghost'")).rowCount,
      );
      const resume = await killConsumer(0);
      const lines = Array.from({ length: 20_000 }, (_, n) =>
        JSON.stringify({ id: `row/${n}`, value: { n } }),
      );
      writeFileSync(join(files, "rows.jsonl"), lines.join("\n"));
      await tidewell(`import --space t-${imported} --triggers skip ${join(files, "rows.jsonl")}`);
      await tidewell(`restore --space t-${restored} --from ${join(files, "backup")}`);
      await admin.deleteSpace(`t-${deleted}`);
      clients[deleted] = new Client({ ...access, space: `t-${deleted}` });
      await clients[deleted]?.put("newcomer", true);
      resume();
    }),
  );

  await t.test("splits, while the other is away", () =>
    checkThrough(async () => {
      const resume = await killConsumer(1);
      for (const _ of [1, 2, 3]) await tidewell("cluster add");
      await eventually("splits", async () => {
        let splits = 0;
        for await (const entry of admin.clusterHistory()) splits += Number(entry.kind === "split");
        return splits >= 2 || void (await sleep(500));
      });
      await sleep(3000);
      resume();
    }),
  );

  await t.test("killed nodes", () =>
    checkThrough(async () => {
      for (const { pid, url, command } of nodes().slice(0, 2)) {
        const isReady = async ({ url }: { url: string }) =>
          (await fetch(`${url}/readyz`).catch(() => undefined))?.ok;
        await eventually("all to be ready", async () =>
          (await Promise.all(nodes().map(isReady))).every(Boolean),
        );
        process.kill(pid, "SIGKILL");
        await sleep(2000);
        services.push(new Service(command[0] as string, command.slice(1)));
        await eventually("its return", () => isReady({ url }));
      }
    }),
  );
});
