// Timers and `performance`. Time stands still in a run, so a timer with no delay runs once the microtasks are done,
// and any other is dropped. That must lose nothing, so it is first tried out, after the handler has given its result,
// under a clock that moves.
// glue.c fails the run if it then does anything that would outlast the run's memory, or if an interval is left that could.

/** Node.js makes any shorter delay this one, so packages give it to mean none. */
const NO_DELAY_MS = 1;
/** How many turns of an interval are tried out. Twice as many timers may each set the next. */
const TRIAL_TURNS = 100;
/** An interval's last turn is this much later, so that it sees any deadline pass and all that other timers did. */
const YEAR_MS = 365 * 86_400_000;

const due = new Map();
/** Each has the error that it may fail the run with, which says where it was set. */
const waiting = new Map();
let lastId = 0;
let trials;

/** The turns that are yet to be tried out, latest first, and the one that was tried last. */
let agenda, tried;

function* tryWaiting() {
  agenda = Array.from(waiting, ([id, { delay }]) => ({ id, at: delay, turn: 1 }));
  agenda.sort((a, b) => b.at - a.at || b.id - a.id);
  while (agenda.length > 0) {
    tried = agenda.pop();
    const { id, at, turn } = tried;
    const timer = waiting.get(id);
    if (!timer) continue;
    if (turn > 2 * TRIAL_TURNS) throw timer.error;
    if (!timer.repeats) waiting.delete(id);
    else if (turn < TRIAL_TURNS) plan(id);
    whenIdle(runTask, at);
    yield timer.task();
  }
}

function plan(id) {
  const [{ delay, repeats }, turn] = [waiting.get(id), tried.turn + 1];
  const at = tried.at + delay + (repeats && turn === TRIAL_TURNS ? YEAR_MS : 0);
  let [low, high] = [0, agenda.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (agenda[middle].at > at) low = middle + 1;
    else high = middle;
  }
  agenda.splice(low, 0, { id, at, turn });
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
  const id = ++lastId;
  if (delay > NO_DELAY_MS) {
    waiting.set(id, { ...timer, delay: Math.min(delay, YEAR_MS), error: new TypeError(advice) });
    if (tried) plan(id);
  } else due.set(id, timer);
  return id;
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
    now: () => tried?.at ?? 0,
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
