// The globals that differ from a plain engine's. The files of this folder are the body of one function,
// the prelude, which gets `host` and `Call`. A program that tampers with what they use harms only its
// own run, for the host checks everything.

/** Adds properties the way built-ins have them: writable, and not enumerable. */
function define(target, properties) {
  for (const name of Reflect.ownKeys(properties)) {
    Object.defineProperty(target, name, { value: properties[name], writable: true, configurable: true });
  }
}

const drawNumbers = host(Call.Random);
const drawUuid = host(Call.Uuid);
let drawn = [];
define(Math, { random: () => drawn.pop() ?? (drawn = drawNumbers()).pop() });

define(globalThis, {
  console,
  crypto: { randomUUID: () => drawUuid(), getRandomValues: bytesLibrary.getRandomValues },
  structuredClone,
  self: globalThis,
  global: globalThis,
  navigator: {
    userAgent: "tidewell",
    platform: "",
    language: "en-US",
    languages: ["en-US"],
    hardwareConcurrency: 1,
    onLine: true,
  },
});
defineLazily(crypto, "subtle", Library.Subtle);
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
