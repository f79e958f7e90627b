// Whatever JSON a node stores comes through reads, watches and feeds, and can be written back unchanged.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { stringify } from "tidewell";
import { Admin } from "tidewell/server";
import WebSocket from "ws";
import { Cluster, eventually, FORBIDDEN, PATIENCE_MS } from "./support.js";

const cluster = await Cluster.start(1, 0);
after(() => cluster.stop());

const NUMBERS = ["1e999", "-1E-999", "9007199254740993.50", "0.10000000000000001", "1e99999999999999999999"];
const TEXTS = [
  "__proto__",
  "toJSON",
  "",
  "\0",
  '\\"',
  "\\",
  "\u2028\r\n",
  "😀",
  "1e999",
  "12345678901234567890",
];

/** Its numbers are spelt as a client writes them, so that texts can be compared. */
function generator(seed: number): (depth?: number) => string {
  let state = seed;
  const below = (end: number) => {
    state = (state * 48271) % 2147483647;
    return state % end;
  };
  const digits = (count: number) => Array.from({ length: count }, () => 1 + below(9)).join("");
  const text = () => JSON.stringify(`${TEXTS[below(TEXTS.length)]}`);
  const value = (depth = 0): string => {
    const some = <Item>(make: () => Item) => Array.from({ length: below(5) }, make);
    const kinds = [
      () => `${NUMBERS[below(NUMBERS.length)]}`,
      () => digits([1, 15, 16, 17, 40, 4301][below(6)] ?? 1),
      () => `-${digits(1 + below(9))}.${digits(below(2) ? 1 + below(5) : 20 + below(30))}`,
      () => `${digits(1)}e${below(2) ? "-" : ""}${400 + below(999)}`,
      text,
      () => `[${some(() => value(depth + 1))}]`,
      () => `{${[...new Set(some(text))].map((key) => `${key}:${value(depth + 1)}`)}}`,
    ];
    return kinds[depth === 0 ? 5 + below(2) : below(depth < 4 ? 7 : 5)]?.() ?? "";
  };
  return value;
}

for (const [seed, Socket] of [
  [1, WebSocket],
  [2, FORBIDDEN],
] as const) {
  test(`generated JSON comes back unchanged, with the seed ${seed}`, async (t) => {
    const [space, url, generate] = [`seed-${seed}`, `${cluster.nodes[0]?.url}`, generator(seed)];
    const client = cluster.client(space, { WebSocket: Socket });
    const admin = new Admin({ url, token: cluster.token, timeoutMs: PATIENCE_MS });
    t.after(() => client.close());
    await cluster.command("feeds", "add", space, "--prefix", space);
    await client.put("first", 0);
    let watched: { id: string; value?: unknown }[] | undefined;
    client.watch({ prefixes: ["a/"] }, (state) => {
      watched = [...state.docs.values()];
    });
    await eventually("the watch", () => watched);

    const texts = Object.fromEntries(Array.from({ length: 300 }, (_, n) => [`a/${n}`, generate()]));
    const body = `{"set":{${Object.entries(texts).map(([id, text]) => `"${id}":${text}`)}}}`;
    const headers = { authorization: `Bearer ${cluster.token}`, "idempotency-key": "k" };
    await eventually("the commit", async () => {
      const answer = await fetch(`${url}/v1/spaces/${space}/commit`, { method: "POST", headers, body });
      assert.ok([200, 429, 503].includes(answer.status), await answer.text());
      return answer.ok;
    });

    const fed = [];
    for await (const { changes } of admin.changes(space))
      fed.push(...changes.flatMap((it) => (!it.reset && it.id in texts ? it : [])));
    const read = [...(await client.read(Object.keys(texts))).docs.values()];
    await eventually("the update", () => watched?.length);
    for (const docs of [read, watched ?? [], fed])
      assert.deepEqual(Object.fromEntries(docs.map(({ id, value }) => [id, stringify(value)])), texts);

    await client.commit({ set: Object.fromEntries(read.map(({ id, value }) => [`b${id}`, value])) });
    const exported = await cluster.command("export", "--space", space);
    for (const [id, text] of Object.entries(texts))
      assert.ok(exported.includes(`"b${id}","value":${text}}`), text);
  });
}
