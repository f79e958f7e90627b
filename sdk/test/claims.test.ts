// What programs see of a token's claims, whoever has signed it.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Claims } from "tidewell";
import { signToken } from "tidewell/server";
import { testCluster } from "tidewell/test";
import { BINARY, Cluster, eventually, ROOT } from "./support.js";

const SOURCE = join(ROOT, "sdk/test/whoami.ts");
const cluster = await Cluster.start(3, 1);
const signingKey = await cluster.command("token", "--signing-key");
after(() => cluster.stop());

async function open(space: string) {
  await cluster.command("deploy", "--space", space, SOURCE);
  const sign = (user: string, claims?: Claims, expiresInSeconds?: number) =>
    signToken({ signingKey, space, user, claims, can: ["post", "query"], expiresInSeconds });
  const as = (user: string, claims?: Claims) => cluster.client(space, { token: () => sign(user, claims) });
  return { sign, as, admin: cluster.client(space) };
}

test("a handler sees the claims, also when its failure is retried, and a key goes by the user alone", async () => {
  const { as, admin } = await open("handlers");
  const claims = { role: 'édi"tor', teams: [1, { a: null }] };
  const [ada, plain] = [as("ada", claims).program("whoami"), as("ada").program("whoami")];
  assert.deepEqual(await plain.call("source"), { kind: "user", user: "ada" });
  assert.deepEqual(await ada.call("source", null, { key: "k" }), { kind: "user", user: "ada", claims });
  assert.deepEqual(await plain.call("source", null, { key: "k" }), { kind: "user", user: "ada", claims });

  const { id, result } = await ada.post("afterOpening");
  await assert.rejects(result(), /closed/);
  await admin.put("open", true);
  await cluster.command("failures", "retry", id, "--space", "handlers");
  assert.deepEqual((await as("ada").result(id)).claims, claims);

  for (const bad of [{ long: "x".repeat(5000) }, ["role"] as never]) {
    await assert.rejects(as("ada", bad).program("whoami").call("source"), /claims for programs/);
  }
});

test("a query that reads claims is shared with no other claims, even the same user's", async (t) => {
  const { as, admin } = await open("queries");
  const roles = ["editor", "viewer", undefined];
  const clients = roles.map((role) => as("ada", role ? { role } : undefined));
  t.after(() => clients.map((it) => it.close()));
  const programs = clients.map((it) => it.program("whoami"));
  const seen = programs.map((it) => {
    const results: string[] = [];
    it.watchQuery("role", null, (result) => results.push(`${result}`));
    return results;
  });
  for (let count = 0; count < 5; count++) {
    await admin.put("count", count);
    const expected = roles.map((role) => `${role ?? "none"},${count}`);
    const asked = await Promise.all(Array.from({ length: 30 }, (_, n) => programs[n % 3]?.query("role")));
    assert.deepEqual(asked.map(String), Array(10).fill(expected).flat());
    await eventually("the watches", () => seen.every((it, n) => it.at(-1) === expected[n]));
  }
  assert.deepEqual(
    seen.map((it) => it.length),
    [5, 5, 5],
  );
});

test("a watched query follows the claims of a renewed token", async (t) => {
  const { sign } = await open("renewals");
  let [role, seen] = ["editor", ""];
  const client = cluster.client("renewals", { token: () => sign("ada", { role }, 4) });
  t.after(() => client.close());
  client.program("whoami").watchQuery("role", null, ([it]) => {
    seen = it;
  });
  await eventually("the first role", () => seen === role);
  role = "viewer";
  await eventually("the second role", () => seen === role);
});

test("the test kit gives a client claims", async (t) => {
  const kit = await testCluster({ binary: BINARY, programs: { whoami: SOURCE } });
  t.after(() => kit.close());
  const client = kit.client("a", "ada", { claims: { role: "editor" } });
  assert.deepEqual(await client.program("whoami").query("role"), ["editor", 0]);
});

test("a watched query goes on for the next user of its client's token", async (t) => {
  const { sign } = await open("next-user");
  const seen: unknown[] = [];
  let user = "guest";
  const client = cluster.client("next-user", { token: () => sign(user, { role: user }, 8) });
  t.after(() => client.close());
  const note = (it: unknown) => void seen.push(it);
  client.program("whoami").watchQuery("role", null, note, { onError: note });
  await eventually("the guest's result", () => seen[0]);
  user = "ada";
  await eventually("another", () => seen[1]);
  assert.deepEqual(seen, [
    ["guest", 0],
    ["ada", 0],
  ]);
});
