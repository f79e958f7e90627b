// `structuredClone`, after the HTML standard's structured serialization.

const ERROR_KINDS = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
const BOX_KINDS = [Number, String, Boolean, BigInt];
/** The tags of built-ins whose state cannot be copied. They must not pass for empty objects. */
const UNCLONEABLE =
  /^(Promise|Symbol|Weak(Map|Set|Ref)|FinalizationRegistry|(Async)?Generator|.+ Iterator|Iterator Helper|Intl\..+|URL(SearchParams)?|Text(En|De)coder|\w+Stream|Abort(Signal|Controller)|Message(Port|Channel)|Headers|FormData|Request|Response)$/;

function refuseClone(what) {
  throw new DOMException(`${what} cannot be cloned`, "DataCloneError");
}

function defineCopy(copy, key, value, enumerable) {
  Object.defineProperty(copy, key, { value, writable: true, enumerable, configurable: true });
}

function cloneBuffer(buffer) {
  if (buffer.detached) refuseClone("a detached ArrayBuffer");
  const copy = new ArrayBuffer(buffer.byteLength, buffer.resizable ? buffer : undefined);
  new Uint8Array(copy).set(new Uint8Array(buffer));
  return copy;
}

/** The copy of an object that can be no part of a cycle. `undefined` for any other. */
function cloneLeaf(value, copies) {
  if (value instanceof Date) return new Date(value);
  if (value instanceof RegExp) return new RegExp(value.source, value.flags);
  if (value instanceof ArrayBuffer) return cloneBuffer(value);
  if (value instanceof SharedArrayBuffer) return value;
  if (value instanceof DOMException) return new DOMException(value.message, value.name);
  const tag = value[Symbol.toStringTag];
  if (ArrayBuffer.isView(value)) {
    const length = value instanceof DataView ? value.byteLength : value.length;
    return new globalThis[tag](clone(value.buffer, copies), value.byteOffset, length);
  }
  // Nothing can change these.
  if (tag === "Blob" || tag === "File" || tag === "CryptoKey") return value;
  if (typeof tag === "string" && UNCLONEABLE.test(tag)) refuseClone(`a ${tag}`);
  const box = BOX_KINDS.find((kind) => value instanceof kind);
  return box && Object(box.prototype.valueOf.call(value));
}

function cloneError(error, copies) {
  const copy = new (ERROR_KINDS.find((kind) => kind.name === error.name) ?? Error)();
  copies.set(error, copy);
  if (Object.hasOwn(error, "message")) defineCopy(copy, "message", String(error.message), false);
  if (Object.hasOwn(error, "cause")) defineCopy(copy, "cause", clone(error.cause, copies), false);
  defineCopy(copy, "stack", error.stack, false);
  return copy;
}

function cloneProperties(value, copy, copies) {
  copies.set(value, copy);
  return copyProperties(value, copy, clone, copies);
}

function clone(value, copies) {
  if (typeof value === "function" || typeof value === "symbol") refuseClone(`a ${typeof value}`);
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  if (Array.isArray(value)) return cloneProperties(value, new Array(value.length), copies);
  if (Object.getPrototypeOf(value) === Object.prototype) return cloneProperties(value, {}, copies);
  if (Error.isError(value) && !(value instanceof DOMException)) return cloneError(value, copies);
  const copy = value instanceof Map ? new Map() : value instanceof Set ? new Set() : cloneLeaf(value, copies);
  if (!copy) return cloneProperties(value, {}, copies);
  copies.set(value, copy);
  if (value instanceof Map)
    for (const [key, item] of [...value]) copy.set(clone(key, copies), clone(item, copies));
  if (value instanceof Set) for (const item of [...value]) copy.add(clone(item, copies));
  return copy;
}

function structuredClone(value, options) {
  const transferred = [...(options?.transfer ?? [])];
  if (!transferred.every((it) => it instanceof ArrayBuffer && !it.detached))
    throw new DOMException("only an attached ArrayBuffer can be transferred", "DataCloneError");
  const copy = clone(value, new Map());
  for (const buffer of transferred) buffer.transfer(0);
  return copy;
}
