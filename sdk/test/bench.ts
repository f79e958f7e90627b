// Posts a second from one Node process: `npx tsx sdk/test/bench.ts [--http] [--seconds 10] [--at-once 2000] [--spaces 4]`.
// It keeps that many calls under way on a cluster of its own, and checks every result.
import assert from "node:assert/strict";
import { parseArgs } from "node:util";
import type Sample from "./sample.js";
import { Cluster } from "./support.js";

const { values } = parseArgs({
  options: {
    http: { type: "boolean" },
    seconds: { type: "string" },
    "at-once": { type: "string" },
    spaces: { type: "string" },
  },
});
const [seconds, atOnce] = [Number(values.seconds ?? 10), Number(values["at-once"] ?? 2000)];
const cluster = await Cluster.start(3, 2);

async function open() {
  const client = cluster.client(await cluster.space(), values.http ? { fetch } : {});
  return { sample: client.program<typeof Sample>("sample"), results: [] as number[] };
}

const spaces = await Promise.all(Array.from({ length: Number(values.spaces ?? 4) }, open));

async function measure(seconds: number): Promise<string> {
  const [began, cpu, waits] = [performance.now(), process.cpuUsage(), [] as number[]];
  const post = async (index: number) => {
    const { sample, results } = spaces[index % spaces.length] ?? assert.fail("there is no space");
    for (let sent = began; sent < began + 1000 * seconds; sent = performance.now()) {
      results.push(await sample.call("add", { by: 1 }));
      waits.push(performance.now() - sent);
    }
  };
  await Promise.all(Array.from({ length: atOnce }, (_, index) => post(index)));
  const [rate, { user, system }] = [
    (1000 * waits.length) / (performance.now() - began),
    process.cpuUsage(cpu),
  ];
  const p99 = Float64Array.from(waits).sort()[Math.floor(0.99 * waits.length)] ?? 0;
  const each = (user + system) / waits.length;
  return `${rate.toFixed(0)} calls/s, p99 ${p99.toFixed(0)} ms, ${each.toFixed(1)} µs of this process's CPU each`;
}

try {
  await measure(2);
  const figures = await measure(seconds);
  for (const { results } of spaces) {
    const sorted = Float64Array.from(results).sort();
    assert.ok(
      sorted.every((count, index) => count === index + 1),
      "a call was lost or doubled",
    );
  }
  console.log(figures);
} finally {
  await cluster.stop();
}
