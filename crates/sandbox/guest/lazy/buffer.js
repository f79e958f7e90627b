// Node's `Buffer`, which packages name though they need nothing else of Node.js.

const bytesPrototype = Uint8Array.prototype;
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
/** Passed to a function at once. */
const UNITS_IN_A_CALL = 8192;

function textOfUnits(units) {
  let text = "";
  for (let at = 0; at < units.length; at += UNITS_IN_A_CALL)
    text += String.fromCharCode.apply(undefined, units.subarray(at, at + UNITS_IN_A_CALL));
  return text;
}

function unitsOfText(kind, text) {
  const units = new kind(text.length);
  for (let at = 0; at < text.length; at++) units[at] = text.charCodeAt(at);
  return new Uint8Array(units.buffer);
}

/** As Node.js does, it takes both alphabets, skips what is in neither, and stops at the padding. */
function fromBase64(text) {
  const digits = text
    .split("=", 1)[0]
    .replaceAll("-", "+")
    .replaceAll("_", "/")
    .replace(/[^\w+/]+/g, "");
  return Uint8Array.fromBase64(digits.length % 4 === 1 ? digits.slice(0, -1) : digits);
}

function fromHex(text) {
  const end = text.search(/[^\da-fA-F]/);
  return Uint8Array.fromHex(text.slice(0, (end < 0 ? text.length : end) & ~1));
}

const UTF8 = { encode: (text) => utf8(text.toWellFormed()), decode: (bytes) => decoder.decode(bytes) };
const LATIN1 = { encode: (text) => unitsOfText(Uint8Array, text), decode: textOfUnits };
const UTF16 = {
  encode: (text) => unitsOfText(Uint16Array, text),
  decode: (bytes) => textOfUnits(new Uint16Array(bytes.slice(0, bytes.length & ~1).buffer)),
};
const CODECS = {
  __proto__: null,
  ...{ utf8: UTF8, "utf-8": UTF8, latin1: LATIN1, binary: LATIN1 },
  ...{ utf16le: UTF16, "utf-16le": UTF16, ucs2: UTF16, "ucs-2": UTF16 },
  ascii: { ...LATIN1, decode: (bytes) => textOfUnits(bytes.map((byte) => byte & 127)) },
  hex: { encode: fromHex, decode: (bytes) => bytes.toHex() },
  base64: { encode: fromBase64, decode: (bytes) => bytes.toBase64() },
  base64url: {
    encode: fromBase64,
    decode: (bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true }),
  },
};

function codecOf(encoding) {
  const codec = encoding ? CODECS[`${encoding}`.toLowerCase()] : UTF8;
  if (!codec) throw new TypeError(`Unknown encoding: ${encoding}`);
  return codec;
}

function inRange(value, low, high, name) {
  if (value >= low && value <= high) return value;
  throw new RangeError(`The ${name} must be from ${low} to ${high}, and is ${value}`);
}

function wholeIn(value, low, high, name) {
  if (typeof value !== "number") throw new TypeError(`The ${name} must be a number`);
  if (!Number.isInteger(value)) throw new RangeError(`The ${name} must be an integer, and is ${value}`);
  return inRange(value, low, high, name);
}

/** A plain view, whose methods are the language's own. */
function plain(bytes) {
  if (!(bytes instanceof Uint8Array)) throw new TypeError("The argument must be a Buffer or a Uint8Array");
  return bytesOf(bytes);
}

const bytesOrText = (value, encoding) =>
  typeof value === "string" ? codecOf(encoding).encode(value) : plain(value);

class Bytes extends Uint8Array {
  toString(encoding, start = 0, end = this.length) {
    return codecOf(encoding).decode(plain(this).subarray(Math.max(start, 0), Math.max(end, 0)));
  }
  toJSON() {
    return { type: "Buffer", data: [...this] };
  }
  slice(start, end) {
    return this.subarray(start, end);
  }
  equals(other) {
    return this.length === plain(other).length && compare(this, other) === 0;
  }
  compare(other, otherStart, otherEnd, start, end) {
    return compare(this.subarray(start, end), plain(other).subarray(otherStart, otherEnd));
  }
  copy(target, at = 0, start = 0, end = this.length) {
    const room = plain(target).subarray(inRange(at, 0, Infinity, "target's start"));
    const part = plain(this).subarray(
      inRange(start, 0, this.length, "start"),
      inRange(end, 0, Infinity, "end"),
    );
    room.set(part.subarray(0, room.length));
    return Math.min(part.length, room.length);
  }
  /** Before the encoding there may be an offset, and a length after that. */
  write(text, ...rest) {
    if (typeof text !== "string") throw new TypeError("The argument must be a string");
    const [encoding, at = 0, most = this.length] = encodingFirst(rest);
    const codec = codecOf(encoding);
    const bytes = codec.encode(text);
    const room = this.length - wholeIn(at, 0, this.length, "offset");
    let count = Math.min(bytes.length, wholeIn(most, 0, this.length, "length"), room);
    // No character is written in part.
    if (codec === UTF16) count &= ~1;
    while (codec === UTF8 && (bytes[count] & 0xc0) === 0x80) count--;
    this.set(bytes.subarray(0, count), at);
    return count;
  }
  fill(value, ...rest) {
    const [encoding, start = 0, end = this.length] = encodingFirst(rest);
    const part = plain(this).subarray(
      wholeIn(start, 0, Infinity, "offset"),
      wholeIn(end, 0, this.length, "end"),
    );
    if (!value || (typeof value !== "string" && !ArrayBuffer.isView(value))) part.fill(value);
    else if (part.length > 0) {
      const pattern = bytesOrText(value, encoding);
      if (pattern.length === 0) throw new TypeError("The value has no bytes to fill with");
      part.set(pattern.subarray(0, part.length));
      for (let done = pattern.length; done < part.length; done *= 2) part.copyWithin(done, 0, done);
    }
    return this;
  }
  indexOf(value, ...rest) {
    return search(this, "indexOf", value, ...encodingFirst(rest));
  }
  lastIndexOf(value, ...rest) {
    return search(this, "lastIndexOf", value, ...encodingFirst(rest));
  }
  includes(value, ...rest) {
    return this.indexOf(value, ...rest) >= 0;
  }
}

const encodingFirst = (rest) => [typeof rest.at(-1) === "string" ? rest.pop() : undefined, ...rest];

function search(bytes, method, value, encoding, offset) {
  const step = method === "indexOf" ? 1 : -1;
  const sought = typeof value === "number" ? [value & 255] : bytesOrText(value, encoding);
  let at = Math.trunc(offset);
  if (Number.isNaN(at)) at = step > 0 ? 0 : bytes.length;
  if (at < 0) at = Math.max(at + bytes.length, step > 0 ? 0 : -1);
  if (sought.length === 0) return Math.max(0, Math.min(at, bytes.length));
  for (; at >= 0; at += step) {
    at = bytesPrototype[method].call(bytes, sought[0], at);
    if (at < 0 || sought.every((byte, n) => bytes[at + n] === byte)) return at;
  }
  return -1;
}

function compare(a, b) {
  const shorter = Math.min(plain(a).length, plain(b).length);
  let at = 0;
  while (at < shorter && a[at] === b[at]) at++;
  return Math.sign(at < shorter ? a[at] - b[at] : a.length - b.length);
}

const viewAt = (bytes, at, size) =>
  new DataView(bytes.buffer, bytes.byteOffset + wholeIn(at, 0, bytes.length - size, "offset"), size);

function fitting(value, type, size) {
  if (type.startsWith("Float") || Number.isNaN(Number(value))) return value;
  const [count, isSigned] = [1n << BigInt(8 * size), !type.includes("Uint")];
  const low = isSigned ? -count / 2n : 0n;
  return inRange(value, low, low + count - 1n, "value");
}

function defineAccess(name, read, write) {
  for (const spelt of [name, name.replace("Uint", "UInt")])
    define(Bytes.prototype, { [`read${spelt}`]: read, [`write${spelt}`]: write });
}

const SIZES = {
  Int8: 1,
  Uint8: 1,
  Int16: 2,
  Uint16: 2,
  Int32: 4,
  Uint32: 4,
  BigInt64: 8,
  BigUint64: 8,
  Float32: 4,
  Float64: 8,
};
for (const [order, isLittle] of Object.entries({ LE: true, BE: false })) {
  for (const [type, size] of Object.entries(SIZES)) {
    const [get, set] = [`get${type}`, `set${type}`];
    defineAccess(
      ({ Float32: "Float", Float64: "Double" }[type] ?? type) + (size > 1 ? order : ""),
      function (at = 0) {
        return viewAt(this, at, size)[get](0, isLittle);
      },
      function (value, at = 0) {
        viewAt(this, at, size)[set](0, fitting(value, type, size), isLittle);
        return at + size;
      },
    );
  }
  for (const type of ["Int", "Uint"]) {
    defineAccess(
      type + order,
      function (at, size) {
        const view = viewAt(this, at, wholeIn(size, 1, 6, "length"));
        let value = view[`get${type}8`](isLittle ? size - 1 : 0);
        for (let n = 1; n < size; n++) value = value * 256 + view.getUint8(isLittle ? size - 1 - n : n);
        return value;
      },
      function (value, at, size) {
        const view = viewAt(this, at, wholeIn(size, 1, 6, "length"));
        const whole = Math.trunc(fitting(value, type, size));
        for (let n = 0; n < size; n++)
          view.setUint8(isLittle ? n : size - 1 - n, Math.floor(whole / 256 ** n));
        return at + size;
      },
    );
  }
}

for (const size of [2, 4, 8]) {
  define(Bytes.prototype, {
    [`swap${8 * size}`]() {
      if (this.length % size !== 0) throw new RangeError(`The size must be a multiple of ${size} bytes`);
      for (let at = 0; at < this.length; at += size) this.subarray(at, at + size).reverse();
      return this;
    },
  });
}

function from(value, encodingOrOffset, length) {
  if (typeof value === "string")
    return new Bytes(codecOf(typeof encodingOrOffset === "string" && encodingOrOffset).encode(value).buffer);
  if (value instanceof ArrayBuffer || value instanceof SharedArrayBuffer)
    return new Bytes(value, encodingOrOffset, length);
  if (typeof value === "object" && value !== null) {
    const inner = value[Symbol.toPrimitive]?.("string") ?? value.valueOf?.();
    if (typeof inner === "string") return from(inner, encodingOrOffset);
    if (value.length !== undefined) return new Bytes(value);
    if (value.type === "Buffer" && Array.isArray(value.data)) return new Bytes(value.data);
  }
  throw new TypeError("A Buffer is made from a string, an array or other bytes");
}

function alloc(size, fill, encoding) {
  if (typeof size !== "number") throw new TypeError("The size must be a number");
  const bytes = new Bytes(inRange(size, 0, 2 ** 31 - 1, "size"));
  return fill ? bytes.fill(fill, encoding) : bytes;
}

/** It is no arrow function, since packages call it with `new`. */
function allocUnsafe(size) {
  return alloc(size);
}

function concat(parts, length) {
  if (!Array.isArray(parts)) throw new TypeError("The argument must be an array");
  const whole = alloc(parts.length && (length ?? parts.reduce((sum, part) => sum + plain(part).length, 0)));
  let at = 0;
  for (const part of parts) at += whole.copy.call(part, whole, at);
  return whole;
}

/** It is no class, since old packages call it without `new`. */
function Buffer(value, encodingOrOffset, length) {
  return typeof value === "number" ? alloc(value) : from(value, encodingOrOffset, length);
}
Object.setPrototypeOf(Buffer, Uint8Array).prototype = Bytes.prototype;
define(Buffer, { [Symbol.species]: Bytes });
define(Bytes.prototype, { constructor: Buffer, toLocaleString: Bytes.prototype.toString });
// Packages copy these by enumerating them.
Object.assign(Buffer, {
  from,
  alloc,
  concat,
  compare,
  of: (...bytes) => from(bytes),
  allocUnsafe,
  allocUnsafeSlow: allocUnsafe,
  isBuffer: (value) => value instanceof Bytes,
  isEncoding: (name) => typeof name === "string" && name.toLowerCase() in CODECS,
  byteLength: (value, encoding) => bytesOf(typeof value === "string" ? from(value, encoding) : value).length,
});

const exported = { Buffer };
