// Tokens of identity providers.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Admin, type IssuerTerms } from "tidewell/server";
import { newKey, Provider } from "./provider.js";
import { Cluster, ENV, eventually, type Node, ROOT, run, scratchFolder } from "./support.js";

const SOURCE = join(ROOT, "sdk/test/whoami.ts");
const TERMS = {
  audience: "app",
  space: "t-{org_id}",
  can: ["query", "post:whoami/", "read:inbox/{sub}/"],
  claims: ["role"],
} as const;

async function startCluster(t: TestContext) {
  const cluster = await Cluster.start(3, 1);
  t.after(() => cluster.stop());
  const admin = new Admin({ url: cluster.nodes.map((it) => it.url), token: cluster.token });
  const ask = async (
    token: string,
    path = "spaces/t-acme/docs?prefix=inbox/ada/",
    init = {},
    node = cluster.nodes[0],
  ) => {
    const answer = await fetch(`${node?.url}/v1/${path}`, {
      headers: { authorization: `Bearer ${token}` },
      ...init,
    });
    return `${answer.status} ${await answer.text()}`;
  };
  const at = (node: Node | undefined, token: string) => ask(token, undefined, {}, node);
  /** The statuses, of which each is named once. */
  const atAll = async (token: string) => {
    const answers = await Promise.all(cluster.nodes.map((it) => at(it, token)));
    return `${[...new Set(answers.map((it) => it.slice(0, 3)))]}`;
  };
  return { cluster, admin, ask, at, atAll };
}

async function start(t: TestContext, key = newKey()) {
  const [provider, parts] = await Promise.all([Provider.start(t, key), startCluster(t)]);
  const add = (terms: Partial<IssuerTerms> = {}) =>
    parts.admin.addIssuer({ url: provider.url, ...TERMS, ...terms });
  await parts.cluster.command("deploy", "--space", "t-acme", SOURCE);
  const storedKeys = async () =>
    (await parts.admin.issuers().next()).value.keys.map(({ id }: { id: string }) => id);
  return { provider, add, storedKeys, ...parts };
}

for (const algorithm of ["RS256", "ES256", "EdDSA"]) {
  test(`tokens signed with ${algorithm} hold at every node from the issuer's addition until its removal`, async (t) => {
    const { provider, cluster, admin, add, atAll } = await start(t, newKey(algorithm));
    const { idToken, accessToken } = await provider.signIn("ada");
    assert.deepEqual(await atAll(idToken), "401");
    await add({ url: `${provider.url}/` });
    assert.deepEqual([await atAll(idToken), await atAll(accessToken)].join(" "), "200 401");

    const errors: unknown[] = [];
    const client = cluster.client("t-acme", { token: idToken });
    t.after(() => client.close());
    const source = { kind: "user", user: "ada", claims: { role: "editor" } };
    assert.deepEqual(await client.program("whoami").call("source"), source);
    await new Promise((seen) =>
      client.program("whoami").watchQuery("role", null, seen, { onError: (it) => errors.push(it) }),
    );

    await add({ audience: "https://api.example" });
    await admin.removeIssuer(provider.url, { audience: "app" });
    await eventually("the watch's end", () => errors.length > 0);
    assert.match(`${errors}`, /no audience of the token \(app\)/);
    await eventually("all nodes to refuse", async () => (await atAll(idToken)) === "401");
    assert.deepEqual(await atAll(accessToken), "200");
  });
}

test("a late copy of a change of issuers or feeds undoes no later one, and has its first answer", async (t) => {
  const { provider, admin } = await start(t);
  const addIssuer = (key?: string) => admin.addIssuer({ url: provider.url, ...TERMS }, { key });
  const counts = async () => [(await admin.issuers().next()).done ? 0 : 1, (await admin.feeds()).length];

  const additions = async () => [(await addIssuer("a")).space, await admin.addFeed("f", { key: "b" })];
  const removals = async () => {
    await admin.removeIssuer(provider.url, { key: "c" });
    await admin.removeFeed("f", { key: "d" });
  };
  const first = await additions();
  await removals();
  assert.deepEqual([await additions(), await counts()], [first, [0, 0]]);

  await Promise.all([addIssuer(), admin.addFeed("f")]);
  await removals();
  assert.deepEqual(await counts(), [1, 1]);
});

test("a provider's token gets the issuer's rights and no more, whatever it says", async (t) => {
  const { provider, cluster, add, ask } = await start(t);
  await add();
  const bold = await provider.sign({
    admin: true,
    can: "read,deploy",
    space: "other",
    tidewell_claims: { role: "boss" },
  });
  for (const path of ["cluster", "issuers", "spaces/other/docs", "spaces/t-acme/docs?prefix=inbox/"]) {
    assert.match(await ask(bold, path), /^403/, path);
  }
  assert.match(await ask(bold, "spaces/t-acme/programs/p", { method: "PUT", body: "{}" }), /^403/);
  assert.match(await ask(bold, "issuers", { method: "PUT", body: "{}" }), /^403/);
  const source = await cluster.client("t-acme", { token: bold }).program("whoami").call("source");
  assert.deepEqual(source, { kind: "user", user: "ada" });

  const comma = await provider.sign({ sub: "x,read,deploy" });
  assert.match(await ask(comma), /^403/);
  assert.match(await ask(comma, "spaces/t-acme/docs?prefix=inbox/x,read,deploy/"), /^200/);
  assert.match(
    await ask(await provider.sign({ org_id: 7, aud: ["else", "app"] }), "spaces/t-7/docs?prefix=inbox/ada/"),
    /^200/,
  );

  const [key, now] = [provider.keys[0], Date.now() / 1000];
  for (const [token, cause] of [
    [provider.sign({ sub: "ada/drafts" }), "holds '/'"],
    [provider.sign({ sub: "@admin" }), "starts with '@'"],
    [provider.sign({ sub: "" }), "no claim `sub`"],
    [provider.sign({ org_id: undefined }), "no claim `org_id`"],
    [provider.sign({ org_id: ["acme"] }), "`org_id` is of the wrong type"],
    [provider.sign({ org_id: "acme/../b" }), "name"],
    [provider.sign({ role: "x".repeat(5000) }), "limit is 4096"],
    [provider.sign({ exp: now - 60 }), "has expired"],
    [provider.sign({ exp: undefined }), "no claim `exp`"],
    [provider.sign({ nbf: now + 600 }), "not valid yet"],
    [provider.sign({ aud: undefined }), "no audience"],
    [provider.sign({ iss: `${provider.url}/other` }), "issuers list"],
    [provider.sign({ cnf: { jkt: "a" } }), "`cnf`"],
    [provider.sign({}, key, { typ: "logout+jwt" }), "its type"],
    [provider.sign({}, key, { alg: "PS256" }), "PS256"],
    [provider.sign({}, newKey(), { kid: key?.kid }), "signature is wrong"],
    [provider.sign({}, newKey()), "key is not among"],
    [bold.replace(/[^.]*$/, ""), "not signed for this cluster"],
  ] as const) {
    const answer = await ask(await token);
    assert.ok(answer.startsWith("401") && answer.includes(cause), `${cause}: ${answer}`);
  }

  await add({ user: "{email}", space: "t-{o.id}", claims: ["o.id", "https://a.example/roles"] });
  const nested = {
    email: "ada@example.com",
    email_verified: true,
    o: { id: "acme" },
    "https://a.example/roles": ["a"],
  };
  const client = cluster.client("t-acme", { token: await provider.sign(nested) });
  const expected = {
    kind: "user",
    user: nested.email,
    claims: { "o.id": "acme", "https://a.example/roles": ["a"] },
  };
  await eventually(
    "the new terms",
    async () => (await client.program("whoami").call("source")).user !== "ada",
  );
  await eventually("them at the first node", async () => (await ask(bold)).startsWith("401"));
  assert.deepEqual(
    await cluster
      .client("t-acme", { url: cluster.nodes[0]?.url, token: await provider.sign(nested) })
      .program("whoami")
      .call("source"),
    expected,
  );
  assert.match(await ask(await provider.sign({ ...nested, email_verified: false })), /^401.*verified/);
});

test("terms that are unsafe or mistyped are refused, and nothing is stored", async (t) => {
  const { provider, cluster, add } = await start(t);
  for (const [terms, cause] of [
    [{ can: ["deploy"] }, /cannot have the right `deploy`/],
    [{ can: ["deploy:{sub}-"] }, /cannot have the right `deploy`/],
    [{ can: ["{role}"] }, /is not a right/],
    [{ can: ["read:inbox/{sub}"] }, /separator/],
    [{ can: [] }, /needs a right/],
    [{ space: "t-{org_id" }, /brace/],
    [{ space: "t {org_id}" }, /`space`/],
    [{ user: "ada" }, /needs a claim/],
    [{ audience: " " }, /`audience` is empty/],
    [{ url: provider.url.replace("http://", "") }, /must be a URL/],
    [{ url: `${provider.url}/realm` }, /answered 404/],
    [{ url: provider.url.replace("127.0.0.1", "localhost") }, /calls itself/],
  ] as const) {
    await assert.rejects(add(terms as never), cause);
  }
  assert.equal(await cluster.command("issuers", "list", "--json"), "");
  await assert.rejects(cluster.command("issuers", "remove", provider.url), /no such issuer/);

  const second = await Provider.start(t);
  await add({ user: "one:{sub}" });
  await assert.rejects(add({ url: second.url }), /could pass for one of/);
  await add({ url: second.url, user: "two:{sub}" });
  const client = cluster.client("t-acme", { token: (await second.signIn("ada")).idToken });
  assert.equal((await client.program("whoami").call("source")).user, "two:ada");
});

test("keys rotate under load without a refusal, a withdrawn one ends, and strangers cause few requests", async (t) => {
  const { provider, cluster, add, atAll, storedKeys } = await start(t);
  await add();
  const first = (await provider.signIn("ada")).idToken;
  let [token, isOver, calls] = [first, false, 0];
  const load = (async () => {
    for (; !isOver; calls++) {
      const client = cluster.client("t-acme", { token });
      await Promise.all([1, 2, 3].map(() => client.program("whoami").call("add"))).finally(() =>
        client.close(),
      );
    }
  })();
  for (const algorithm of ["ES256", "EdDSA", "RS256"]) {
    await provider.serve(newKey(algorithm), ...provider.keys.slice(0, 1));
    token = (await provider.signIn("ada")).idToken;
    const before = calls;
    await eventually("calls with the new key", () => Promise.race([load, calls > before + 3]));
    assert.deepEqual(await atAll(token), "200");
  }
  isOver = true;
  await load;
  assert.equal(await cluster.client("t-acme").get("count"), 3 * calls);
  assert.deepEqual(await atAll(first), "401");
  const published = `${provider.keys.map((it) => it.kid).sort()}`;
  await eventually("the stored keys", async () => `${(await storedKeys()).sort()}` === published);

  const requests = () => provider.service?.output.match(/Asked for keys/g)?.length ?? 0;
  const [before, startedAt, stranger] = [requests(), Date.now(), newKey("ES256")];
  const tokens = await Promise.all(
    Array.from({ length: 100 }, (_, n) => provider.sign({}, stranger, { kid: `${n}` })),
  );
  assert.deepEqual(new Set(await Promise.all(tokens.map(atAll))), new Set(["401"]));
  assert.ok(requests() - before <= cluster.nodes.length * (2 + (Date.now() - startedAt) / 1000));
});

test("stored keys outlast an outage, also at nodes that restart or join, and a new key gets no final refusal", async (t) => {
  const { provider, cluster, admin, add, at, storedKeys } = await start(t);
  await add();
  const [rotated, later] = [newKey("ES256"), newKey("EdDSA")];
  await provider.serve(rotated);
  const { idToken } = await provider.signIn("ada");
  assert.match(await at(cluster.nodes[0], idToken), /^200/);
  await eventually("the stored key", async () => `${await storedKeys()}` === rotated.kid);
  await provider.stop();

  const client = cluster.client("t-acme", { token: idToken });
  t.after(() => client.close());
  for (const node of cluster.nodes) {
    const adding = Promise.all(Array.from({ length: 50 }, () => client.program("whoami").call("add")));
    await cluster.crashAndRestart(t, node);
    await adding;
    await eventually("the restarted node", async () => {
      const answer = await at(node, idToken).catch(() => "503");
      return answer.startsWith("200") || assert.match(answer, /^503/);
    });
  }
  assert.equal(await cluster.client("t-acme").get("count"), 50 * cluster.nodes.length);
  const joined = JSON.parse(await cluster.command("cluster", "add", "--role", "executor", "--json"));
  assert.match(await at(joined, idToken), /^200/);

  const early = await provider.sign({}, later);
  assert.match(await at(joined, early), /^503/);
  await eventually("the trouble", async () =>
    /cannot get/.test((await admin.issuers().next()).value.trouble),
  );
  assert.deepEqual((await add({ claims: [] })).keys, [{ id: rotated.kid, algorithm: "ES256" }]);

  // A provider that hangs holds up nobody whose key is known.
  await provider.serve(later, rotated);
  provider.service?.child.kill("SIGSTOP");
  assert.deepEqual(
    (await Promise.all([at(joined, early), at(joined, idToken)])).map((it) => it.slice(0, 3)),
    ["503", "200"],
  );
  provider.service?.child.kill("SIGCONT");
  await eventually("the new key", async () => (await at(joined, early)).startsWith("200"));
});

test("a provider's token is for one tenant", async (t) => {
  const { provider, cluster, admin, add, ask } = await start(t);
  await add();
  const former = (await provider.signIn("ada")).idToken;
  assert.match(await ask(former), /^200/);
  const unset = await Promise.all([null, ""].map((tidewell_tenant) => provider.sign({ tidewell_tenant })));
  for (const token of unset) assert.match(await ask(token), /^200/);
  const tenant = await admin.deleteSpace("t-acme");
  await cluster.client("t-acme").put("inbox/ada/1", "the next tenant's");
  for (const token of [former, ...unset, (await provider.signIn("ada")).idToken])
    assert.match(await ask(token), /^401.*tenant/);
  for (const tidewell_tenant of [tenant, `${tenant}`])
    assert.match(await ask(await provider.sign({ tidewell_tenant })), /^200/);

  await sleep(1000);
  const flags = ["--audience", "app", "--space", "t-acme", "--can", "read", "--tenant", `${tenant}`];
  await cluster.command("issuers", "add", provider.url, ...flags);
  const { idToken } = await provider.signIn("ada");
  await eventually("the new tenant", async () => (await ask(idToken)).startsWith("200"));
  assert.match(await ask(former), /^401.*sign in again/);
});

test("issuers come back with a whole restore, and only later tokens open the spaces that the backup lacked", async (t) => {
  const { provider, cluster, add } = await start(t);
  await add();
  const [backup, earlier] = [join(scratchFolder(), "backup"), await provider.sign({ org_id: "new" })];
  await cluster.command("backup", "--to", backup);
  await sleep(1000);
  const { cluster: restored, ask } = await startCluster(t);
  await provider.stop();
  await restored.command("restore", "--from", backup);
  const inNew = (token: string) => ask(token, "spaces/t-new/docs?prefix=inbox/ada/");
  assert.match(await ask(await provider.sign()), /^200/);
  // Only the provider can tell from which of its times on a token is later.
  assert.match(await inNew(await provider.sign({ org_id: "new" })), /^401.*restored/);
  await provider.serve(...provider.keys);
  await eventually("a later token", async () =>
    (await inNew(await provider.sign({ org_id: "new" }))).startsWith("200"),
  );
  assert.match(await inNew(earlier), /^401.*restored/);
});

test("keys come over HTTPS only with a certificate that the nodes trust", async (t) => {
  const folder = scratchFolder();
  const certify = async (name: string) => {
    const [key, cert] = [join(folder, `${name}.key`), join(folder, `${name}.pem`)];
    const extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    await run(
      "openssl",
      `req -x509 -newkey rsa:2048 -nodes -subj /CN=${name} ${extensions} -keyout ${key} -out ${cert}`.split(
        " ",
      ),
    );
    return Provider.start(t, newKey(), { key: readFileSync(key, "utf8"), cert: readFileSync(cert, "utf8") });
  };
  const [trusted, unknown] = [await certify("trusted"), await certify("unknown")];
  ENV.SSL_CERT_FILE = join(folder, "trusted.pem");
  const { admin, ask } = await startCluster(t).finally(() => delete ENV.SSL_CERT_FILE);
  await assert.rejects(admin.addIssuer({ url: unknown.url, ...TERMS }), /certificate/);
  await admin.addIssuer({ url: trusted.url, ...TERMS });
  assert.match(await ask(await trusted.sign()), /^200/);
});
