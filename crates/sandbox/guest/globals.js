// The globals that differ from a plain engine's. The files of this folder are the body of one function,
// the prelude, which gets `host` and `Call`. A program that tampers with what they use harms only its
// own run, for the host checks everything.

/** Adds properties the way built-ins have them: writable, and not enumerable. */
function define(target, properties) {
  for (const [name, value] of Object.entries(properties)) {
    Object.defineProperty(target, name, { value, writable: true, configurable: true });
  }
}

const drawNumbers = host(Call.Random);
const drawUuid = host(Call.Uuid);
let drawn = [];
define(Math, { random: () => drawn.pop() ?? (drawn = drawNumbers()).pop() });

/** A value as a log shows it. Depth and width are bounded, which also ends cycles. */
function show(value, depth = 0) {
  if (typeof value === "string") return depth === 0 ? value : JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name}]`;
  if (typeof value !== "object" || value === null) return String(value);
  if (value instanceof Error || value instanceof RegExp) return String(value);
  if (value instanceof Date) return String(value.toJSON());
  if (value instanceof Map || value instanceof Set)
    return value[Symbol.toStringTag] + show([...value], depth);
  if (depth >= 4) return Array.isArray(value) ? "[...]" : "{...}";
  const some = (items, each) => items.slice(0, 30).map(each).join(",") + (items.length > 30 ? ",..." : "");
  if (Array.isArray(value)) return `[${some(value, (item) => show(item, depth + 1))}]`;
  return `{${some(Object.keys(value), (key) => `${JSON.stringify(key)}:${show(value[key], depth + 1)}`)}}`;
}

const log = host(Call.Log);
const line = (values) => values.map((value) => show(value)).join(" ");
function logger(level) {
  return (...values) => log(level, line(values).toWellFormed());
}
const console = {
  debug: logger("debug"),
  trace: logger("debug"),
  log: logger("info"),
  info: logger("info"),
  dir: logger("info"),
  table: logger("info"),
  warn: logger("warn"),
  error: logger("error"),
  assert: (holds, ...values) => (holds ? undefined : console.error("Assertion failed:", ...values)),
};

define(globalThis, {
  console,
  crypto: { randomUUID: () => drawUuid(), getRandomValues: bytesLibrary.getRandomValues },
  structuredClone,
});
Error.stackTraceLimit = 24;

// The engine makes built-ins on first use. Touching them now does that once, and not in every run.
const touched = new Set();
(function touch(value) {
  if (Object(value) !== value || touched.has(value)) return;
  touched.add(value);
  for (const key of Reflect.ownKeys(value)) touch(Object.getOwnPropertyDescriptor(value, key).value);
  touch(Object.getPrototypeOf(value));
})([globalThis, [].values(), new Map().values(), new Set().values(), ""[Symbol.iterator]()]);
touched.clear();
