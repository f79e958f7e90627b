// Timers and `performance`. Time stands still in a run, so a timer with no delay runs once the microtasks are done,
// and any other can only be cleared.

/** Node.js makes any shorter delay this one, so packages give it to mean none. */
const NO_DELAY_MS = 1;

const due = new Map();
/** Each with the error that it is to fail the run with, which says where it was set. */
const waiting = new Map();
let lastId = 0;

/** Says whether there was one. */
function runTask() {
  for (const [id, task] of due) {
    due.delete(id);
    task();
    return true;
  }
  for (const error of waiting.values()) throw error;
  return false;
}

function schedule(callback, values, waits) {
  if (typeof callback !== "function") throw new TypeError("a timer needs a function");
  whenIdle(runTask);
  const advice = "a run cannot wait for a timer: clear it before the run ends, or use ctx.send with delayMs";
  if (waits) waiting.set(++lastId, new TypeError(advice));
  else due.set(++lastId, () => callback(...values));
  return lastId;
}

function setInterval(callback, delay = 0, ...values) {
  const id = schedule(callback, values, delay > NO_DELAY_MS);
  function repeat() {
    due.set(id, repeat);
    callback(...values);
  }
  if (due.has(id)) due.set(id, repeat);
  return id;
}

function clear(id) {
  due.delete(Number(id));
  waiting.delete(Number(id));
}

const exported = {
  setTimeout: (callback, delay = 0, ...values) => schedule(callback, values, delay > NO_DELAY_MS),
  setInterval,
  setImmediate: (callback, ...values) => schedule(callback, values, false),
  clearTimeout: clear,
  clearInterval: clear,
  clearImmediate: clear,
  performance: {
    now: () => 0,
    get timeOrigin() {
      return Date.now();
    },
  },
};
