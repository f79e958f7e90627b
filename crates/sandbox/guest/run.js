// The parts of a run's course that are rare, as hooks that glue.c calls.

const threw = host(Call.Threw);

/** The host names a section by its place here. */
const SECTIONS = ["on", "derive", "onChange", "indexes", "query"];
/** With those that only a deploy reads. */
const PARTS = [...SECTIONS, "schedule", "hooks"];
let exported;

/** Rejected promises that nothing has handled, with their reasons. */
const unhandled = new Map();
let isPending, fulfilment;

const waitingTimers = () => loadedLibraries[Library.Timers]?.waiting;
const firstTimersError = () => waitingTimers()?.values().next().value?.error;

/** Gives the object that a section's functions are called on, and then an object of only those. */
function adopt({ default: definition }, index) {
  if (typeof definition !== "object" || definition === null) {
    throw new TypeError("the module must `export default program({ on, derive, onChange })`");
  }
  if (index === 0) exported = options(definition, "a program", PARTS);
  // Those that the module has set belong to no run.
  waitingTimers()?.clear();
  const name = SECTIONS[index];
  const owner = definition[name];
  if (owner === undefined || owner === null) return NO_SECTION;
  if (typeof owner !== "object") throw new TypeError(`"${name}" must be an object of functions`);
  if (name === "indexes") return [owner, adoptIndexes(owner)];
  const functions = { __proto__: null, ...owner };
  for (const key in functions) {
    if (typeof functions[key] !== "function") throw new TypeError(`"${key}" in "${name}" must be a function`);
  }
  return [owner, functions];
}

const NO_SECTION = [undefined, { __proto__: null }];

const describe = (...sections) => [
  sections.map((section) => Object.keys(section[1])),
  Object.values(sections[SECTIONS.indexOf("indexes")][1]).map((index) => index.scope),
  describeStreams(
    "schedule",
    "schedule",
    { cron: "0 9 * * 1-5", timeZone: "Europe/Berlin" },
    { timeZone: "UTC" },
  ),
  describeStreams("hooks", "hook", { scheme: "github", secret: "the-secrets-name" }, {}),
];

/** For each stream of a part: its name, and its entry's strings in the order of the sample's. */
function describeStreams(part, noun, sample, defaults) {
  const [entries, fields] = [exported[part] ?? {}, Object.keys(sample)];
  const example = `such as { ${fields.map((field) => `${field}: "${sample[field]}"`).join(", ")} }`;
  if (typeof entries !== "object" || Array.isArray(entries))
    throw new TypeError(`"${part}" must be an object that gives each stream an entry ${example}`);
  return Object.entries(entries).map(([stream, entry]) => {
    const what = `the ${noun} "${stream}"`;
    const given = typeof entry === "object" ? options(entry, what, fields) : {};
    const values = fields.map((field) => (given[field] === undefined ? defaults[field] : given[field]));
    if (values.some((value) => typeof value !== "string"))
      throw new TypeError(`${what} must be an object of strings, ${example}`);
    return [stream, ...values];
  });
}

/** `await` calls none of the methods of `Promise`, which a program may have replaced. */
async function follow(promise) {
  isPending = true;
  try {
    fulfilment = await promise;
    isPending = false;
  } catch (error) {
    fail(error);
  }
}

/** For a run that had to do with promises. Gives its result. */
function finish(returned) {
  // Work that was started and not awaited must not fail in silence while the rest commits.
  if (unhandled.size > 0) fail(unhandled.values().next().value);
  if (isPending) throw firstTimersError() ?? new TypeError("the returned promise never settles");
  return isPending === undefined ? returned : fulfilment;
}

const messageOf = (error) =>
  error instanceof Error && error.name === "Error" ? String(error.message) : show(error);

function fail(error) {
  let message = "a value that cannot be shown was thrown";
  let stack;
  try {
    message = messageOf(error).toWellFormed();
    if (error instanceof Error) stack = String(error.stack).toWellFormed();
  } catch {}
  threw(message, stack);
}

/** Throws what the host described: a misuse, or the error of a derived value. */
function raise({ message, code, id }) {
  throw code === undefined ? new TypeError(message) : Object.assign(new Error(message), { code, id });
}

function track(promise, reason, isHandled) {
  if (isHandled) unhandled.delete(promise);
  else unhandled.set(promise, reason);
}

const hooks = [adopt, describe, follow, finish, fail, raise, track, firstTimersError, ctx];
