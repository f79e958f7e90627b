// `Headers` and `FormData`: lists of names and values, in which a name may repeat.

/** Gives a class that has `entries` the rest of what iterates. */
function makeIterable(kind) {
  define(kind.prototype, {
    [Symbol.iterator]: kind.prototype.entries,
    keys() {
      return this.entries().map(([name]) => name);
    },
    values() {
      return this.entries().map(([, value]) => value);
    },
    forEach(visit, self = undefined) {
      for (const [name, value] of this) visit.call(self, value, name, this);
    },
  });
}

function headerName(name) {
  if (!/^[\w!#$%&'*+.^`|~-]+$/.test(name)) throw new TypeError(`"${name}" is not the name of a header`);
  return `${name}`.toLowerCase();
}

function headerValue(value) {
  const text = `${value}`.replace(/^[\t\n\r ]+|[\t\n\r ]+$/g, "");
  if (/[\0\n\r\u0100-\uffff]/.test(text)) throw new TypeError("a header's value must be one line of Latin-1");
  return text;
}

class Headers {
  #values = new Map();

  constructor(given = {}) {
    for (const [...pair] of Symbol.iterator in given ? given : Object.entries(given)) {
      if (pair.length !== 2) throw new TypeError("a header is a name and a value");
      this.append(pair[0], pair[1]);
    }
  }
  append(name, value) {
    const key = headerName(name);
    this.#values.set(key, [...(this.#values.get(key) ?? []), headerValue(value)]);
  }
  set(name, value) {
    this.#values.set(headerName(name), [headerValue(value)]);
  }
  delete(name) {
    this.#values.delete(headerName(name));
  }
  has(name) {
    return this.#values.has(headerName(name));
  }
  get(name) {
    const key = headerName(name);
    return this.#values.get(key)?.join(key === "cookie" ? "; " : ", ") ?? null;
  }
  getSetCookie() {
    return [...(this.#values.get("set-cookie") ?? [])];
  }
  entries() {
    const valuesOf = (name) => (name === "set-cookie" ? this.getSetCookie() : [this.get(name)]);
    return [...this.#values.keys()]
      .sort()
      .flatMap((name) => valuesOf(name).map((value) => [name, value]))
      .values();
  }
}

const textOf = (value) => `${value}`.toWellFormed();

function field(name, value, filename) {
  if (typeof value !== "object" || !(value instanceof Blob)) return [textOf(name), textOf(value)];
  if (value instanceof File && filename === undefined) return [textOf(name), value];
  return [textOf(name), new File([value], filename ?? "blob", { type: value.type })];
}

class FormData {
  #fields = [];

  append(name, value, filename = undefined) {
    this.#fields.push(field(name, value, filename));
  }
  set(name, value, filename = undefined) {
    const at = this.#fields.findIndex(([key]) => key === textOf(name));
    this.delete(name);
    this.#fields.splice(at < 0 ? this.#fields.length : at, 0, field(name, value, filename));
  }
  delete(name) {
    this.#fields = this.#fields.filter(([key]) => key !== textOf(name));
  }
  getAll(name) {
    return this.#fields.filter(([key]) => key === textOf(name)).map(([, value]) => value);
  }
  get(name) {
    return this.getAll(name)[0] ?? null;
  }
  has(name) {
    return this.get(name) !== null;
  }
  entries() {
    return this.#fields.values().map(([name, value]) => [name, value]);
  }
}

makeIterable(Headers);
makeIterable(FormData);

const exported = tagged({ Headers, FormData });
