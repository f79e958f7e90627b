// Times ordered posts from one client that is some milliseconds from three stores and three executors, and the retry of 5,000 failures.
//
// Usage: TIDEWELL_BINARY=target/release/tidewell npx tsx sdk/test/bench-bulk.ts
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { Admin } from "tidewell/server";
import { v7 } from "uuid";
import { Cluster } from "./support.js";

const SOURCE = `import { program } from "tidewell";
export default program({ on: {
  add(ctx, { number, text }) {
    if (number !== (ctx.get("next") ?? 0)) throw new Error("out of order");
    ctx.set("next", number + 1);
    ctx.set("rows/" + number, text);
  },
  go(ctx) { if (!ctx.get("mended")) throw new Error("not yet"); },
} });`;
const ONE_WAY_MS = 2;
const SECONDS = 4;

function delay(from: Socket, to: Socket): void {
  from.setNoDelay().on("data", (bytes) => setTimeout(() => to.write(bytes), ONE_WAY_MS));
  from.on("close", () => to.destroy()).on("error", () => {});
}

const cluster = await Cluster.start(3, 3);
const target = new URL(cluster.nodes[0]?.url ?? "");
const relay = createServer((near) => {
  const far = connect(Number(target.port), target.hostname);
  delay(near, far);
  delay(far, near);
});
await once(relay.listen(0, "127.0.0.1"), "listening");
const url = `http://127.0.0.1:${(relay.address() as AddressInfo).port}`;
const admin = new Admin({ url, token: cluster.token });
const since = (start: number) => (performance.now() - start) / 1000;

async function open(space: string) {
  await admin.deploy(space, "p", { source: SOURCE });
  const client = cluster.client(space, { url });
  return { client, p: client.program("p") };
}

try {
  const keyings = {
    "no keys": () => undefined,
    "UUIDv7 keys": () => v7(),
    "keys like m-7": (n: number) => `m-${n}`,
  };
  for (const size of [1, 10, 100, 1000]) {
    for (const [index, [keying, keyOf]] of Object.entries(keyings).entries()) {
      const { client, p } = await open(`posts-${size}-${index}`);
      const start = performance.now();
      let [number, last] = [0, ""];
      const event = () => p.event("add", { number, text: v7().repeat(5) }, { key: keyOf(number++) });
      while (since(start) < SECONDS)
        last = (await client.postAll(Array.from({ length: size }, event))).at(-1)?.id ?? "";
      const accepted = Math.round(number / since(start));
      await client.result(last);
      console.log(
        `Batches of ${size}, ${keying}: ${accepted} a second accepted, ${Math.round(number / since(start))} run`,
      );
      assert.equal(await client.get("next"), number);
      client.close();
    }
  }
  const { client, p } = await open("failing");
  let last = "";
  for (let left = 5; left > 0; left--)
    last = (await client.postAll(Array(1000).fill(p.event("go")))).at(-1)?.id ?? "";
  await assert.rejects(client.result(last));
  await client.put("mended", true);
  const start = performance.now();
  assert.deepEqual(await admin.retryFailures("failing"), { done: 5000, skipped: 0 });
  const queued = since(start).toFixed(2);
  await client.result(last);
  console.log(`5,000 failures: queued again in ${queued} s, and run in ${since(start).toFixed(2)} s`);
  client.close();
} finally {
  relay.close();
  await cluster.stop();
}
