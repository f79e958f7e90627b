// Each watch is live, is trying again, or has said that it has ended.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { ClientOptions, TidewellError, WatchOptions } from "tidewell";
import WebSocket from "ws";
import { startNginx } from "./nginx.js";
import { Cluster, eventually, FORBIDDEN, ROOT, scratchFolder } from "./support.js";

const cluster = await Cluster.start(1, 1, "--allow-faults");
after(() => cluster.stop());

async function open(t: TestContext, options: Partial<ClientOptions> = {}) {
  const client = cluster.client(await cluster.space(), options);
  t.after(() => client.close());
  return client;
}

const fault = async (method: string, body?: object) => {
  const init = {
    method,
    headers: { authorization: `Bearer ${cluster.token}` },
    body: JSON.stringify(body),
  };
  for (const { url } of cluster.nodes) assert.ok((await fetch(`${url}/v1/faults`, init)).ok);
};

/** What a watch has been told. */
function observer() {
  const seen = { value: undefined as unknown, isLive: false, told: [] as string[] };
  const options: WatchOptions = {
    onError: (error) => seen.told.push((error as TidewellError).code),
    onStatus: (isLive) => Object.assign(seen, { isLive }),
    onEnd: () => seen.told.push("end"),
  };
  const take = (value: unknown) => Object.assign(seen, { value });
  const shows = (value: unknown) => eventually(`${value}`, () => seen.value === value && seen.isLive);
  return { seen, options, take, shows };
}

async function watchedQueries(t: TestContext, options?: Partial<ClientOptions>) {
  const [client, query, list] = [await open(t, options), observer(), observer()];
  await cluster.command("deploy", "--space", client.space, join(ROOT, "sdk/test/ranked.ts"));
  await client.put("items/1", { rank: 1 });
  const ranked = client.program("ranked");
  ranked.watchQuery("rank", { id: "items/1" }, query.take, query.options);
  ranked.watchPages("list", {}, ({ rows }) => list.take(rows[0].value.rank), list.options);
  const show = (rank: number) => Promise.all([query.shows(rank), list.shows(rank)]);
  const wereTold = async (...told: string[]) => {
    for (const { seen } of [query, list]) {
      await eventually(`${told}`, () => seen.told.length >= told.length);
      assert.deepEqual([seen.told, seen.isLive], [told, false]);
      seen.value = undefined;
    }
  };
  await show(1);
  return { client, show, wereTold, query, list };
}

for (const [way, Socket] of [
  ["a WebSocket", WebSocket],
  ["HTTP", FORBIDDEN],
] as const) {
  test(`watched queries outlast a release that lacks them, over ${way}`, async (t) => {
    const { client, show, wereTold } = await watchedQueries(t, { WebSocket: Socket });
    const empty = join(scratchFolder(), "ranked.js");
    writeFileSync(empty, "export default {};");
    await cluster.command("deploy", "--space", client.space, empty);
    await sleep(2500);
    await wereTold("not_found");
    await cluster.command("rollback", "--space", client.space, "ranked");
    await show(1);
    await client.put("items/1", { rank: 2 });
    await show(2);
  });
}

test("a watched query waits for a new space's first program", async (t) => {
  const [client, { seen, take, options, shows }] = [cluster.client("never-written"), observer()];
  t.after(() => client.close());
  client.program("ranked").watchQuery("rank", { id: "items/1" }, take, options);
  await eventually("the error", () => seen.told.includes("not_found"));
  await cluster.command("deploy", "--space", client.space, join(ROOT, "sdk/test/ranked.ts"));
  await client.put("items/1", { rank: 1 });
  await shows(1);
});

test("watched queries outlast loads that fail", async (t) => {
  const { client, show, wereTold } = await watchedQueries(t);
  await fault("POST", { kind: "load", space: client.space, prefix: "items/", mode: "fail" });
  await fault("POST", { kind: "evict", space: client.space });
  await wereTold("load_failed");
  await fault("DELETE");
  await client.put("items/1", { rank: 2 });
  await show(2);
});

test("watched queries end with their space, and say so", async (t) => {
  const { client, query, list } = await watchedQueries(t);
  await cluster.command("spaces", "delete", client.space, "--yes");
  for (const { seen } of [query, list]) {
    await eventually("the end", () => seen.told.length > 1 && seen.told.at(-1) === "end");
    assert.ok(!seen.isLive);
  }
});

test("polls go on when the clock is set back", async (t) => {
  const gathering: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    return new Response(await response.text(), response);
  };
  const [client, { options, take, shows }] = [
    await open(t, { WebSocket: FORBIDDEN, fetch: gathering }),
    observer(),
  ];
  client.watch({ ids: ["n"] }, (state) => take(state.get("n") ?? 0), options);
  await shows(0);
  await sleep(100);
  const wallClock = Date.now;
  t.mock.method(Date, "now", () => wallClock() - 3_600_000);
  await client.put("n", 1);
  await shows(1);
});

describe("watches", { concurrency: true }, () => {
  test("that are polled go on beside a derived value that has to wait, which starts once it can", async (t) => {
    let endWait = () => {};
    const wait = new Promise<void>((resolve) => {
      endWait = resolve;
    });
    const gathering: typeof fetch = async (url, init) => {
      if (`${init?.body}`.includes('"@p/slow"')) await wait;
      const response = await fetch(url, init);
      return new Response(await response.text(), response);
    };
    const client = await open(t, { WebSocket: FORBIDDEN, fetch: gathering });
    const [quick, slow] = [observer(), observer()];
    client.watch({ ids: ["@p/slow"] }, () => slow.take(1), slow.options);
    client.watch({ ids: ["n"] }, (state) => quick.take(state.get("n") ?? 0), quick.options);
    await quick.shows(0);
    await client.put("n", 1);
    await quick.shows(1);
    endWait();
    await slow.shows(1);
  });

  test("that are polled go on beside a derived value that turns slow after its first state", async (t) => {
    let wait: Promise<void> | undefined;
    const gathering: typeof fetch = async (url, init) => {
      let body = init?.body;
      if (wait && `${body}`.includes('"@p/slow"')) {
        const isQuick = (wish: object) => !JSON.stringify(wish).includes("@p/slow");
        if (`${url}`.includes("&wait=")) body = JSON.stringify(JSON.parse(`${body}`).filter(isQuick));
        else await wait;
      }
      const response = await fetch(url, { ...init, body });
      return new Response(await response.text(), response);
    };
    const client = await open(t, { WebSocket: FORBIDDEN, fetch: gathering });
    const [quick, slow] = [observer(), observer()];
    client.watch({ ids: ["n", "@p/slow"] }, (state) => slow.take(state.get("n") ?? 0), slow.options);
    client.watch({ ids: ["n", "@p/quick"] }, (state) => quick.take(state.get("n") ?? 0), quick.options);
    await Promise.all([quick.shows(0), slow.shows(0)]);
    let endWait = () => {};
    wait = new Promise<void>((resolve) => {
      endWait = resolve;
    });
    for (const n of [1, 2]) await Promise.all([client.put("n", n), quick.shows(n)]);
    wait = undefined;
    endWait();
    await slow.shows(2);
  });

  test("that keep a poll waiting are left out of one that may be cut short", async (t) => {
    const { space } = (await watchedQueries(t)).client;
    await fault("POST", { kind: "load", space, prefix: "items/", mode: "delay", ms: 60_000 });
    await fault("POST", { kind: "evict", space });
    const body = JSON.stringify([
      { id: 1, watch: { space, program: "ranked", query: "rank", args: { id: "items/2" } } },
      { id: 2, watch: { space: "sound", ids: ["n"] } },
    ]);
    const init = { method: "POST", headers: { authorization: `Bearer ${cluster.token}` }, body };
    const text = await (await fetch(`${cluster.nodes[0]?.url}/v1/watch?once=true&wait=0.1`, init)).text();
    assert.deepEqual(text.match(/(?<=^data: \{"id":)\d/gm), ["0", "2"], text);
  });

  for (const fate of ["closes at", "loses"]) {
    test(`stay on HTTP while a WebSocket opens but ${fate} its first message`, async (t) => {
      let sockets = 0;
      const interruptions: unknown[] = [];
      class Hollow extends WebSocket {
        readonly number = ++sockets;
        override send() {
          if (fate !== "loses") this.terminate();
        }
      }
      const [client, shown] = [await open(t, { WebSocket: Hollow }), [] as unknown[]];
      client.watch({ ids: ["n"] }, (state) => shown.push(state.get("n")), {
        onStatus: (isLive, cause) => isLive || (shown.length > 0 && interruptions.push(cause)),
      });
      await eventually("more tries at a socket", () => shown.length > 0 && sockets > 2);
      await client.put("n", 1);
      await eventually("the write", () => shown.at(-1) === 1);
      assert.deepEqual(interruptions, []);
    });
  }

  test("over HTTP go in parts through a proxy's limit, and only one that is too large by itself ends", async (t) => {
    const port = await startNginx(
      t,
      cluster,
      "client_max_body_size 4k; location / { proxy_pass http://nodes; }",
    );
    const client = await open(t, { url: `http://127.0.0.1:${port}` });
    const watch = (length: number) => {
      const it = observer();
      client.watch(
        { ids: Array.from({ length }, (_, n) => `items/${n}`) },
        (state) => it.take(state.get("items/0")),
        it.options,
      );
      return it;
    };
    const [large, others] = [watch(1000), [1, ...Array(10).fill(100)].map(watch)];
    for (const value of [1, 2]) {
      await client.put("items/0", value);
      for (const { shows } of others) await shows(value);
    }
    assert.deepEqual(large.seen.told, ["bad_response", "end"]);
  });

  test("end when their token function hangs", async (t) => {
    const [client, { seen, options }] = [
      await open(t, { token: () => new Promise(() => {}), timeoutMs: 100 }),
      observer(),
    ];
    client.watch({ ids: ["n"] }, () => {}, options);
    await eventually("the end", () => seen.told.length > 0);
    assert.deepEqual(seen.told, ["unavailable", "end"]);
  });

  test("reach the commit of a posted event", async (t) => {
    const client = await open(t);
    let current = 0;
    client.watch({ ids: ["other"] }, () => {}, {
      onCurrent: (seq) => {
        current = seq;
      },
    });
    await eventually("the first state", () => current);
    await (await client.program("sample").post("add", { by: 1 })).result();
    const seq = (await client.read(["count"])).version("count");
    await eventually("the commit", () => current >= seq);
  });
});

test("watches over HTTP may be more than one request takes", async (t) => {
  const client = await open(t, { WebSocket: FORBIDDEN });
  let states = 0;
  for (let count = 0; count < 10_001; count++) client.watch({ ids: ["n"] }, () => states++);
  await eventually("all first states", () => states === 10_001);
});
