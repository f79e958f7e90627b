// The table that the command, the lab and the Python client are held to as well.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64url } from "jose";
import { Client, RequestError, UnavailableError } from "tidewell";
import { pretendNode } from "./pretend.js";
import { PATIENCE_MS } from "./support.js";

const table: {
  answers: Record<string, [number, string]>;
  rows: { lookup?: string; answers: string[]; outcome: string }[];
} = JSON.parse(readFileSync(new URL("exchanges.json", import.meta.url), "utf8"));
const token = `e30.${base64url.encode('{"admin":true}')}.x`;

function outcomeOf(error: unknown): string {
  if (error instanceof RequestError && !error.mayHaveTakenEffect) return "refused";
  assert.ok(error instanceof RequestError || error instanceof UnavailableError, `${error}`);
  assert.equal(error.key, "k");
  return "open";
}

for (const { lookup, answers, outcome } of table.rows) {
  test(`a write is ${outcome} after: ${lookup ?? answers.join(", ")}`, async (t) => {
    const attempts: unknown[] = [];
    const { url } = await pretendNode(t, async (request, response) => {
      const { "idempotency-key": key, "tidewell-tenant": tenant } = request.headers;
      await request.toArray();
      const name = key ? answers[Math.min(attempts.push([key, tenant]), answers.length) - 1] : lookup;
      const [status, body] = table.answers[name ?? ""] ?? [200, '{"seq":1,"tenant":7}'];
      if (status === 0) return void request.socket.destroy();
      response.writeHead(status, { "content-type": body[0] === "{" ? "application/json" : "text/html" });
      response.end(body);
    });
    const client = new Client({ url, space: "s", token, timeoutMs: PATIENCE_MS });
    assert.equal(await client.put("a", 1, { key: "k" }).then(() => "done", outcomeOf), outcome);
    assert.deepEqual(attempts, Array(answers.length).fill(["k", "7"]));
  });
}
