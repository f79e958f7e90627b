// Loaded into each test file's process, which it ends once that stands still. A watch retries for ever, by design.
// It is JavaScript, since Node.js 18 loads it before TypeScript's loader is ready.
import { after, afterEach, beforeEach } from "node:test";

/** Well above the patience of any one wait, which gives a better message. */
const TEST_LIMIT_S = 300;
const TIDYING_LIMIT_S = 20;

function giveUp(why) {
  console.error(`Error: ${process.argv[1]}: ${why}`);
  process.exit(1);
}

let stage = "its start";
const timer = setTimeout(() => giveUp(`${stage} has taken ${TEST_LIMIT_S} s`), TEST_LIMIT_S * 1000).unref();

function enter(next) {
  stage = next;
  timer.refresh();
}

beforeEach((t) => enter(`the test "${t.name}"`));
afterEach((t) => enter(`what follows the test "${t.name}"`));
after(() => {
  const check = () => process.exitCode && giveUp("a failed test has left something running");
  setTimeout(check, TIDYING_LIMIT_S * 1000).unref();
});
