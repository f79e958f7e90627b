// A node that is unsure of the time answers 503 to an old token, which this device's clock takes for good.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "tidewell";
import WebSocket from "ws";
import { pretendNode } from "./pretend.js";
import { eventually } from "./support.js";

const DOUBT = "the token has expired by this node's time, but too few machines have confirmed that";
const [OLD, NEW] = [1, 2].map((n) => `e30.${Buffer.from(`{"exp":${4e9 + n}}`).toString("base64url")}.x`);

async function clientOfDoubter(t: TestContext, reason: string, overHttp: boolean) {
  const seen = { renewals: 0, refusals: 0, isAdmitted: false };
  const { url, sockets } = await pretendNode(t, (request, response) => {
    seen.isAdmitted ||= overHttp && request.headers.authorization === `Bearer ${NEW}`;
    seen.refusals++;
    response.writeHead(503, { "content-type": "application/json" });
    response.end(JSON.stringify({ error: { code: "unavailable", message: overHttp ? reason : "busy" } }));
  });
  sockets.on("connection", (socket) =>
    socket.once("message", (text) => {
      seen.isAdmitted ||= JSON.parse(`${text}`).token === NEW;
      socket.close(4503, reason);
    }),
  );
  const token = () => (seen.renewals++ === 0 ? OLD : NEW) as string;
  const client = new Client({ url, space: "s", token, WebSocket });
  t.after(() => client.close());
  return { client, seen };
}

test("a call renews a token that a node doubts", async (t) => {
  const { client, seen } = await clientOfDoubter(t, DOUBT, true);
  client.get("a", { signal: t.signal }).catch(() => {});
  await eventually("the new token", () => seen.isAdmitted);
});

test("a watch renews a token that a node doubts", async (t) => {
  const { client, seen } = await clientOfDoubter(t, DOUBT, false);
  client.watch({ ids: ["a"] }, () => {});
  await eventually("the new token", () => seen.isAdmitted);
});

test("another outage renews no token", async (t) => {
  const { client, seen } = await clientOfDoubter(t, "the shard has no leader", true);
  client.get("a", { signal: t.signal }).catch(() => {});
  await eventually("some attempts", () => seen.refusals >= 3);
  assert.equal(seen.renewals, 1);
});
