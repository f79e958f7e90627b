// `structuredClone`.

function clone(value, copies) {
  if (typeof value === "function" || typeof value === "symbol")
    throw new TypeError(`cannot clone a ${typeof value}`);
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  if (value instanceof EngineDate || value instanceof RegExp || ArrayBuffer.isView(value)) {
    return new value.constructor(value);
  }
  const copy = new ([Map, Set, Array].find((kind) => value instanceof kind) ?? Object)();
  copies.set(value, copy);
  if (value instanceof Map)
    for (const [key, item] of value) copy.set(clone(key, copies), clone(item, copies));
  if (value instanceof Set) for (const item of value) copy.add(clone(item, copies));
  for (const key of Object.keys(value)) {
    const item = clone(value[key], copies);
    Object.defineProperty(copy, key, { value: item, writable: true, enumerable: true, configurable: true });
  }
  return copy;
}

function structuredClone(value) {
  return clone(value, new Map());
}
