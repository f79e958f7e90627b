// The course of a run, as hooks that glue.c calls.

const begin = host(Call.Begin);
const returnValue = host(Call.Return);
const threw = host(Call.Threw);
const noHandler = host(Call.NoHandler);
const { apply } = Reflect;
/** The host names a section by its place here. */
const SECTIONS = ["on", "derive", "onChange"];
/** For each section, its object and a map of its functions. */
const sections = [];
/** Rejected promises that nothing has handled, with their reasons. */
const unhandled = new Map();
let result, isPending;

function adopt({ default: definition }) {
  if (typeof definition !== "object" || definition === null) {
    throw new TypeError("the module must `export default program({ on, derive, onChange })`");
  }
  options(definition, "a program", SECTIONS);
  for (const name of SECTIONS) {
    const owner = definition[name] ?? {};
    if (typeof owner !== "object") throw new TypeError(`"${name}" must be an object of functions`);
    const functions = new Map(Object.entries(owner));
    for (const [key, value] of functions) {
      if (typeof value !== "function") throw new TypeError(`"${key}" in "${name}" must be a function`);
    }
    sections.push({ owner, functions });
  }
}

function start() {
  const entry = begin();
  if (entry === undefined) {
    result = sections.map(({ functions }) => [...functions.keys()]);
    return;
  }
  const { owner, functions } = sections[entry[0]];
  result = apply(functions.get(entry[1]) ?? noHandler(), owner, [ctx, entry[2]]);
  if (typeof result?.then === "function") {
    isPending = true;
    Promise.resolve(result).then((value) => {
      result = value;
      isPending = false;
    }, fail);
  }
}

function finish() {
  // Work that was started and not awaited must not fail in silence while the rest commits.
  if (unhandled.size > 0) fail(unhandled.values().next().value);
  if (isPending) throw new TypeError("the returned promise never settles");
  returnValue(result);
}

function fail(error) {
  let message = "a value that cannot be shown was thrown";
  let stack;
  try {
    const isError = error instanceof Error;
    message = (isError && error.name === "Error" ? String(error.message) : show(error)).toWellFormed();
    if (isError) stack = String(error.stack).toWellFormed();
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

const hooks = [adopt, start, finish, fail, raise, track];
