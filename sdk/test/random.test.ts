// Random calls and watches through random mishaps. A seed fixes those, but not their timing.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { EventFailedError, PendingError, RequestError, UnavailableError } from "tidewell";
import { Admin, type Right, signToken } from "tidewell/server";
import { Cluster, eventually, FORBIDDEN, PATIENCE_MS } from "./support.js";

const SEEDS = 8;
const CALLS = 40;

const cluster = await Cluster.start(1, 1);
after(() => cluster.stop());
const signingKey = await cluster.command("token", "--signing-key");
const admin = new Admin({
  url: cluster.nodes.map(({ url }) => url),
  token: cluster.token,
  timeoutMs: PATIENCE_MS,
});
const noting = `export default { on: {
  note(ctx, { number, rejects }) {
    ctx.set("notes", [...(ctx.get("notes") ?? []), number]);
    if (rejects) ctx.reject("no");
  },
} };`;
const showing = `export default { query: { last: (ctx) => ctx.get("last") ?? null } };`;

type Pick = <Item>(...items: Item[]) => Item;
type Send = (init?: RequestInit) => Promise<Response>;

function dice(seed: string): Pick {
  let throws = 0;
  return (...items) =>
    items[createHash("sha256").update(`${seed} ${throws++}`).digest().readUInt32BE() % items.length] as never;
}

/** `meddle` gets each request whose URL has `part`. */
async function open(part: string, meddle: (send: Send, withoutRights: Send) => Promise<Response>) {
  const space = await cluster.space();
  const sign = (can: Right[]) => signToken({ signingKey, space, user: "ada", can });
  const [token, weak] = await Promise.all([sign(["read", "write", "post", "query"]), sign(["read:none/"])]);
  const client = cluster.client(space, {
    token,
    WebSocket: FORBIDDEN,
    fetch: (url, init) => {
      const send: Send = (more) => fetch(url, { ...init, ...more });
      const headers = new Headers(init?.headers);
      headers.set("authorization", `Bearer ${weak}`);
      return `${url}`.includes(part) ? meddle(send, () => send({ headers })) : send();
    },
  });
  return { space, client };
}

const pageOfAProxy = (pick: Pick) => new Response("<html></html>", { status: pick(200, 404, 502) });
const forEachSeed = <Found>(run: (seed: number) => Promise<Found>) =>
  Promise.all(Array.from({ length: SEEDS }, (_, seed) => run(seed)));

test("commits follow the order of optimistic calls, and a refused call has none", async (t) => {
  const endings = await forEachSeed(async (seed) => {
    const [plan, pick] = [dice(`calls ${seed}`), dice(`mishaps ${seed}`)];
    const late: Promise<unknown>[] = [];
    let isCalm = false;
    const { space, client } = await open("/streams/", async (send, withoutRights) => {
      const fate = isCalm
        ? "passes"
        : pick("passes", "passes", "slow", "slow", "refused", "lost", "unheard", "late");
      if (fate === "refused") return withoutRights();
      if (fate === "slow") await sleep(pick(10, 100));
      if (fate === "slow" || fate === "passes") return send();
      if (fate === "unheard") await send();
      if (fate === "late") late.push(sleep(pick(50, 500)).then(() => send({ signal: null })));
      if (pick(true, false)) return pageOfAProxy(pick);
      throw new Error("lost");
    });
    t.after(() => client.close());
    await Promise.all(["one", "two"].map((name) => admin.deploy(space, name, { source: noting })));
    const optimistic = { documents: { last: () => 1 } };
    const note = (number: number, rejects = false, options = {}) =>
      client.program(plan("one", "one", "two")).call("note", { number, rejects }, { optimistic, ...options });

    const calls: Promise<"done" | "refused" | "open" | "undone">[] = [];
    for (let number = 0; number < CALLS; number++) {
      const patience = plan(20, 300, 2000);
      const options = plan<object>(
        {},
        {},
        {},
        { timeoutMs: patience },
        { signal: AbortSignal.timeout(patience) },
      );
      const judge = (error: Error) => {
        if (error instanceof UnavailableError || error instanceof PendingError) return "open";
        if (error instanceof RequestError) return "refused";
        return error instanceof EventFailedError || error.name === "TimeoutError"
          ? "undone"
          : assert.fail(error);
      };
      calls.push(note(number, plan(false, false, false, true), options).then(() => "done", judge));
      await plan<Promise<unknown> | undefined>(undefined, sleep(30), calls.at(-3));
    }
    const endings = await Promise.all(calls);
    isCalm = true;
    await note(CALLS);
    await Promise.all(late);
    for (const name of ["one", "two"])
      await assert.rejects(client.program(name).call("note", { rejects: true }));

    const notes: number[] = (await client.get("notes")) ?? [];
    const story = `seed ${seed}: ${notes} after ${endings.map((it, number) => `${number} ${it}`)}`;
    assert.deepEqual(
      notes,
      [...new Set(notes)].sort((a, b) => a - b),
      `out of order in ${story}`,
    );
    endings.forEach((ending, number) => {
      assert.ok(
        ending === "open" || notes.includes(number) === (ending === "done"),
        `${number} was not ${ending} in ${story}`,
      );
    });
    return endings;
  });
  assert.deepEqual(new Set(endings.flat()), new Set(["done", "refused", "open", "undone"]));
});

test("once mishaps end, every watch is current or has said that it ended", async (t) => {
  const fates = await forEachSeed(async (seed) => {
    const [plan, pick] = [dice(`watches ${seed}`), dice(`mishaps ${seed}`)];
    let [isCalm, cable] = [false, new AbortController()];
    const { space, client } = await open("/watch", async (send, withoutRights) => {
      const fate = isCalm
        ? "passes"
        : pick("passes", "passes", "passes", "page", "lost", seed % 2 ? "refused" : "passes");
      if (fate === "page") return pageOfAProxy(pick);
      if (fate === "lost") throw new Error("lost");
      const response = await (fate === "refused" ? withoutRights() : send());
      return new Response(
        response.body?.pipeThrough(new TransformStream(), { signal: cable.signal }),
        response,
      );
    });
    t.after(() => client.close());
    const deploy = (source: string) => admin.deploy(space, "shower", { source });
    await deploy(showing);

    const watches: { shown?: unknown; isLive: boolean; hasEnded: boolean }[] = [];
    const watch = () => {
      const state: (typeof watches)[number] = { isLive: false, hasEnded: false };
      const change = (changes: Partial<typeof state>) => void Object.assign(state, changes);
      const options = {
        onError() {},
        onStatus: (isLive: boolean) => change({ isLive }),
        onEnd: () => change({ hasEnded: true }),
      };
      watches.push(state);
      if (plan(true, false))
        client.program("shower").watchQuery("last", null, (shown) => change({ shown }), options);
      else client.watch({ ids: ["last"] }, (snapshot) => change({ shown: snapshot.get("last") }), options);
    };
    const cut = () => {
      cable.abort();
      cable = new AbortController();
    };
    for (let step = 0; step < 40; step++) {
      await plan<() => unknown>(
        watch,
        watch,
        cut,
        () => client.put("last", step),
        () => deploy(plan(showing, "export default {};")),
      )();
      await sleep(plan(0, 50, 300));
    }
    isCalm = true;
    await deploy(showing);
    await client.put("last", "end");
    const isSettled = ({ shown, isLive, hasEnded }: (typeof watches)[number]) =>
      hasEnded ? !isLive : isLive && shown === "end";
    await eventually("the watches", () => watches.every(isSettled)).catch(() =>
      assert.fail(`seed ${seed}: ${JSON.stringify(watches)}`),
    );
    assert.ok(
      seed % 2 || !watches.some((it) => it.hasEnded),
      `seed ${seed}: a watch has ended without a refusal`,
    );
    return watches.map((it) => it.hasEnded);
  });
  assert.deepEqual(new Set(fates.flat()), new Set([true, false]));
});
