import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

/** A test of an open bug. It fails once the bug is gone, or if anything else goes wrong. */
export function knownIssue(
  name: `known_issue_${string}`,
  symptom: RegExp,
  body: (t: TestContext) => Promise<void>,
) {
  test(name, (t) => assert.rejects(body(t), symptom));
}
