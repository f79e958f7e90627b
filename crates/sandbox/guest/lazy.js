// Puts the globals of the files in lazy/ into place. The host keeps their bytecode, and one is evaluated only for a
// module that names one of its globals, or else in the run that first reaches for one.

const LAZY_GLOBALS = {
  Blobs: "Blob File",
  Buffer: "Buffer",
  Events: `Event CustomEvent ErrorEvent MessageEvent EventTarget AbortController AbortSignal MessageChannel MessagePort
    reportError addEventListener removeEventListener dispatchEvent`,
  Fields: "Headers FormData",
  Messages: "Request Response",
  Readable: `ReadableStream ReadableStreamDefaultReader ReadableStreamDefaultController CountQueuingStrategy
    ByteLengthQueuingStrategy`,
  Subtle: "SubtleCrypto CryptoKey",
  Timers: "setTimeout setInterval setImmediate clearTimeout clearInterval clearImmediate performance",
  Writable: "WritableStream WritableStreamDefaultWriter TransformStream TextEncoderStream TextDecoderStream",
};

const { bytesOf, eachChunk } = bytesLibrary;

/** Gives a class read-only properties, which are those of each instance's state. */
function expose(kind, names, stateOf) {
  for (const name of names.split(" ")) {
    function get() {
      return stateOf(this)[name];
    }
    Object.defineProperty(kind.prototype, name, { get, enumerable: true, configurable: true });
  }
}

function tagged(kinds) {
  for (const name in kinds) define(kinds[name].prototype, { [Symbol.toStringTag]: name });
  return kinds;
}

const loadedLibraries = { __proto__: null };
/** What a library exports. `lent` gives what it may use of the prelude, as build/libraries.rs lists it. */
const load = (library) => (loadedLibraries[library] ??= readLibrary(library)(lent()));

function defineLazily(target, name, library) {
  // A module may have frozen the target.
  const set = (value) => Reflect.defineProperty(target, name, { value, writable: true, configurable: true });
  function get() {
    const value = load(library)[name];
    set(value);
    return value;
  }
  Object.defineProperty(target, name, { get, set, configurable: true });
}

for (const [library, names] of Object.entries(LAZY_GLOBALS)) {
  for (const name of names.split(/\s+/)) defineLazily(globalThis, name, Library[library]);
}
