import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster, eventually } from "../../sdk/test/support.js";
import { type History, intervalsOf } from "../metrics.js";
import { browse, photograph, region, sees } from "./browser.js";

test("a new console has another node's past, and names the silent nodes without a majority", async (t) => {
  const cluster = await Cluster.start(3, 1);
  t.after(() => cluster.stop());
  const node = (name: string) => cluster.nodes.find((it) => it.name === name) ?? assert.fail(name);
  const { url } = node("store-1");
  const client = cluster.client("busy", { url: node("executor-1").url });
  await client.put("noise", 1).finally(() => client.close());
  await eventually("the write to be history", async () => {
    const headers = { authorization: `Bearer ${cluster.token}` };
    const { steps }: Partial<History> = await (await fetch(`${url}/v1/cluster/traffic`, { headers })).json();
    return steps?.some((step) => step.requests > 0);
  });

  const open = await browse(t);
  const token = await cluster.command("token", "--space", "busy", "--user", "ada", "--can", "operate");
  const refused = await open(`${url}/console#view=cluster&token=${token}`);
  await sees(refused, "Traffic", "(forbidden)");
  assert.equal(await region(refused, "Traffic").getByRole("img").count(), 0);

  process.kill(node("store-2").pid, "SIGKILL");
  process.kill(node("store-3").pid, "SIGSTOP");
  const page = await open(`${url}/console#view=cluster&token=${cluster.token}`);
  await sees(page, "Traffic", /from store-12 of 4.*unreachablestore-2store-3/);
  await page
    .getByRole("img", { name: "Latency" })
    .locator('.series-0[d^="M"]')
    .waitFor({ state: "attached" });
  await sees(page, "Nodes and shards", "(unavailable)");
  await photograph(page, "no-majority");

  process.kill(node("store-3").pid, "SIGCONT");
  await sees(page, "Traffic", /from store-13 of 4.*unreachablestore-2Requests/);
  await sees(
    await open(`${url}/console#view=overview&space=busy&token=${cluster.token}`),
    "Status",
    "store-2 is down",
  );
});

test("rates and percentiles are those of each step, oldest first", () => {
  const idle = { requests: 0, errors: 0, events: 0, cpuMs: 0, nodes: 2, latencies: [0, 0, 0] };
  const busy = { requests: 100, errors: 20, events: 8, cpuMs: 3000, nodes: 1, latencies: [80, 20, 0] };
  const stuck = { ...idle, requests: 2, latencies: [0, 0, 2] };
  const none = { errorRate: 0, eventRate: 0, cores: 0, isPartial: false };
  assert.deepEqual(
    intervalsOf({ at: 6000, nodes: 2, stepMs: 2000, boundsMs: [2, 4], steps: [stuck, idle, busy] }),
    [
      {
        at: 2000,
        isPartial: true,
        rate: 50,
        errorRate: 10,
        eventRate: 4,
        cores: 1.5,
        median: 1.25,
        slowest: 3.9,
      },
      { at: 4000, rate: 0, ...none, median: undefined, slowest: undefined },
      { at: 6000, rate: 1, ...none, median: 4, slowest: 4 },
    ],
  );
});
