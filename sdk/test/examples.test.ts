// The examples that call other services, against mocks of those.
import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { type TestClusterOptions, testCluster } from "tidewell/test";
import { BINARY, eventually, ROOT } from "./support.js";

const DAY = 86_400_000;
const KEY = "Bearer sk-0123456789abcdef";

async function start(
  t: TestContext,
  name: string,
  config: object,
  onRequest: TestClusterOptions["onRequest"],
) {
  const programs = { [name]: { source: join(ROOT, `examples/${name}.ts`), config } };
  const cluster = await testCluster({
    binary: BINARY,
    programs,
    now: 0,
    secrets: { "model-key": KEY },
    onRequest,
  });
  t.after(() => cluster.close());
  const client = cluster.client("team", "ada");
  return { cluster, client, program: client.program(name) };
}

/** An answer of the model's that the test writes as it goes. */
class Answer {
  readonly response: Response;
  isCancelled = false;
  #controller!: ReadableStreamDefaultController<Uint8Array>;

  constructor(readonly asked: { messages: { role: string; content: string }[] }) {
    const body = new ReadableStream({
      start: (controller) => {
        this.#controller = controller;
      },
      cancel: () => {
        this.isCancelled = true;
      },
    });
    this.response = new Response(body, { headers: { "content-type": "text/event-stream" } });
  }

  /** A byte at a time, so that characters are cut too. */
  say(delta: object) {
    const event = `data: ${JSON.stringify({ choices: [{ delta }] })}\n\n`;
    for (const byte of Buffer.from(event)) this.#controller.enqueue(Uint8Array.of(byte));
  }

  end() {
    this.#controller.enqueue(Buffer.from("data: [DONE]\n\n"));
    this.#controller.close();
  }

  breakOff() {
    this.#controller.error(new Error("the connection is lost"));
  }
}

async function startAgent(t: TestContext) {
  const answers: Answer[] = [];
  const started = await start(t, "agent", { url: "https://model.test/", model: "m" }, async (request) => {
    assert.equal(request.headers.get("authorization"), KEY);
    const answer = new Answer(await request.json());
    answers.push(answer);
    return answer.response;
  });
  let watched: { draft?: { content: string } } | undefined;
  started.client.watch({ ids: ["chats/1"] }, (snapshot) => {
    watched = snapshot.get("chats/1");
  });
  const shows = (content: string) => eventually(content, () => watched?.draft?.content === content);
  const next = () => eventually("a request", () => answers.shift());
  return { ...started, shows, next };
}

test("the agent's words are watched as they come, start over after a break, and follow a tool's result", async (t) => {
  const { cluster, client, program, shows, next } = await startAgent(t);
  await client.put("notes/tides", "High water is at six.");
  await program.call("say", { chat: "1", text: "When is high water?" });
  const broken = await next();
  broken.say({ content: "Hm" });
  await shows("Hm");
  await assert.rejects(program.call("say", { chat: "1", text: "Well?" }), { reason: "still_answering" });
  broken.breakOff();

  const advance = cluster.advance(1_000);
  const looking = await next();
  looking.say({ content: "Let me see." });
  await shows("Let me see.");
  looking.say({
    tool_calls: [{ index: 0, id: "c1", function: { name: "read_note", arguments: '{"name":' } }],
  });
  looking.say({ tool_calls: [{ index: 0, function: { arguments: '"tides"}' } }] });
  looking.end();

  const last = await next();
  assert.equal(last.asked.messages.at(-1)?.content, '"High water is at six."');
  last.say({ content: "À six heures 🌊" });
  await shows("À six heures 🌊");
  last.say({ content: `, ${KEY}.` });
  last.end();
  await advance;
  const { messages, ...rest } = await client.get("chats/1");
  assert.deepEqual([messages.length, messages[3].content, rest], [4, "À six heures 🌊, [secret].", {}]);
  assert.deepEqual(await cluster.failures("team"), []);
});

test("the agent can be stopped, which closes the model's connection", async (t) => {
  const { cluster, client, program, shows, next } = await startAgent(t);
  await program.call("say", { chat: "1", text: "Count for ever." });
  const answer = await next();
  answer.say({ content: "One" });
  await shows("One");
  await program.call("stop", { chat: "1" });
  await cluster.advance(DAY);
  await eventually("the connection to close", () => answer.isCancelled);
  assert.equal((await client.get("chats/1")).error, "Stopped.");
});

test("all of forty chats are answered at once", async (t) => {
  const { cluster, client, program, next } = await startAgent(t);
  const chats = Array.from({ length: 40 }, (_, chat) => chat);
  await Promise.all(chats.map((chat) => program.call("say", { chat, text: `${chat}` })));
  for (const answer of await Promise.all(chats.map(next))) {
    answer.say({ content: `for ${answer.asked.messages[0]?.content}` });
    answer.end();
  }
  await cluster.advance(0);
  for (const chat of chats)
    assert.equal((await client.get(`chats/${chat}`)).messages[1].content, `for ${chat}`);
});

/** `statuses` has those that are not 200, by path. Gives the purchase's end, and each request's path and time. */
async function purchase(
  t: TestContext,
  approve: boolean | undefined,
  statuses: Record<string, number[]> = {},
) {
  const calls: string[] = [];
  const config = { warehouse: "https://stock.test", payments: "https://pay.test", decideWithinMs: 3 * DAY };
  const { cluster, client, program } = await start(t, "purchase", config, ({ url }, { now }) => {
    const path = new URL(url).pathname.slice(1);
    calls.push(`${path} ${now}`);
    return new Response("", { status: statuses[path]?.shift() ?? 200 });
  });
  await program.call("submit", { id: "7", item: "a desk", cents: 25_000 });
  await cluster.advance(1_000);
  if (approve !== undefined) await program.call("decide", { id: "7", approve });
  await cluster.advance(9 * DAY);
  return [(await client.get("purchases/7")).state, calls.join(", ")];
}

test("a purchase is paid once it is approved, and released if it is declined or nobody decides", async (t) => {
  assert.deepEqual(await purchase(t, true), ["paid", "reserve 0, charge 1000"]);
  assert.deepEqual(await purchase(t, false), ["undone", "reserve 0, release 1000"]);
  assert.deepEqual(await purchase(t, undefined), ["undone", `reserve 0, release ${3 * DAY}`]);
});

test("a payment that keeps failing is undone within a second, and one that is refused needs no undoing", async (t) => {
  assert.deepEqual(await purchase(t, true, { charge: [500, 500, 500], release: [503] }), [
    "undone",
    "reserve 0, charge 1000, charge 1250, charge 1750, void 1800, release 1800, release 2050",
  ]);
  assert.deepEqual(await purchase(t, true, { charge: [402] }), [
    "undone",
    "reserve 0, charge 1000, release 1000",
  ]);
  assert.deepEqual(await purchase(t, false, { release: [400] }), ["stuck", "reserve 0, release 1000"]);
});
