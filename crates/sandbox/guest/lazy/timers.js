// Timers and `performance`. Time stands still in a run, so a timer with no delay runs once the microtasks are done,
// and any other is dropped. That must lose nothing, so it is first tried out, after the handler has given its result.
// glue.c fails the run if it then does anything that would outlast the run's memory.

/** Node.js makes any shorter delay this one, so packages give it to mean none. */
const NO_DELAY_MS = 1;
const TRIAL_ROUNDS = 10;

const due = new Map();
/** Each has the error that it may fail the run with, which says where it was set. */
const waiting = new Map();
let lastId = 0;
let trials;

function* tryWaiting() {
  for (let round = 0; round < TRIAL_ROUNDS; round++) {
    for (const [id, { task, repeats }] of [...waiting]) {
      if (!waiting.has(id)) continue;
      if (!repeats) waiting.delete(id);
      yield task();
    }
  }
  // One that sets itself again and again, as a debounce does, may be waiting for the clock.
  for (const { error, repeats } of waiting.values()) if (!repeats) throw error;
}

/** Says whether there was one. */
function runTask(hasReturned) {
  for (const [id, timer] of due) {
    due.delete(id);
    if (timer.repeats) due.set(id, timer);
    timer.task();
    return true;
  }
  if (!hasReturned) return false;
  trials ??= tryWaiting();
  return !trials.next().done;
}

function schedule(callback, values, delay, repeats) {
  if (typeof callback !== "function") throw new TypeError("a timer needs a function");
  whenIdle(runTask);
  const timer = { task: () => callback(...values), repeats };
  const advice = "a run cannot wait for a timer: clear it before the run ends, or use ctx.send with delayMs";
  if (delay > NO_DELAY_MS) waiting.set(++lastId, { ...timer, error: new TypeError(advice) });
  else due.set(++lastId, timer);
  return lastId;
}

function clear(id) {
  due.delete(Number(id));
  waiting.delete(Number(id));
}

let entries = [];
const entriesOf = (name, type) =>
  entries.filter((it) => it.name === `${name ?? it.name}` && it.entryType === (type ?? it.entryType));

const noter = (entryType) => (name, given) => {
  entries.push({ name: `${name}`, entryType, startTime: 0, duration: 0, detail: given?.detail ?? null });
  return entries.at(-1);
};

const clearer = (type) => (name) => {
  const cleared = new Set(entriesOf(name, type));
  entries = entries.filter((it) => !cleared.has(it));
};

const exported = {
  waiting,
  setTimeout: (callback, delay = 0, ...values) => schedule(callback, values, delay, false),
  setInterval: (callback, delay = 0, ...values) => schedule(callback, values, delay, true),
  setImmediate: (callback, ...values) => schedule(callback, values, 0, false),
  clearTimeout: clear,
  clearInterval: clear,
  clearImmediate: clear,
  performance: {
    now: () => 0,
    get timeOrigin() {
      return Date.now();
    },
    mark: noter("mark"),
    measure: noter("measure"),
    clearMarks: clearer("mark"),
    clearMeasures: clearer("measure"),
    getEntries: () => entriesOf(),
    getEntriesByName: entriesOf,
    getEntriesByType: (type) => entriesOf(undefined, type),
  },
};
