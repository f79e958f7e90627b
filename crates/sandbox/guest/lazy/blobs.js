// `Blob` and `File`, after the File API.

const isBytes = (value) => ArrayBuffer.isView(value) || value instanceof ArrayBuffer;
let contentOf;

/** One copy of strings, bytes and blobs, in a row. */
function joined(parts) {
  const pieces = Array.from(parts, (part) => {
    if (part instanceof Blob) return contentOf(part);
    return isBytes(part) ? bytesOf(part) : utf8(`${part}`.toWellFormed());
  });
  const whole = new Uint8Array(pieces.reduce((size, piece) => size + piece.length, 0));
  let at = 0;
  for (const piece of pieces) {
    whole.set(piece, at);
    at += piece.length;
  }
  return whole;
}

class Blob {
  #bytes;
  #type;

  static {
    contentOf = (blob) => blob.#bytes;
  }

  constructor(parts = [], given = {}) {
    if (typeof parts !== "object" || !(Symbol.iterator in parts))
      throw new TypeError("a blob's parts must be in an array");
    this.#bytes = joined(parts);
    const type = `${given?.type ?? ""}`;
    this.#type = /[^ -~]/.test(type) ? "" : type.toLowerCase();
  }
  get size() {
    return this.#bytes.length;
  }
  get type() {
    return this.#type;
  }
  slice(start = undefined, end = undefined, type = "") {
    return new Blob([this.#bytes.subarray(start, end)], { type });
  }
  stream() {
    return ReadableStream.from(this.size > 0 ? [this.#bytes.slice()] : []);
  }
  async bytes() {
    return this.#bytes.slice();
  }
  async arrayBuffer() {
    return this.#bytes.slice().buffer;
  }
  async text() {
    return new TextDecoder().decode(this.#bytes);
  }
}

class File extends Blob {
  #name;
  #lastModified;

  constructor(parts, name, given = {}) {
    if (name === undefined) throw new TypeError("a file needs a name");
    super(parts, given);
    this.#name = `${name}`.toWellFormed();
    this.#lastModified = given?.lastModified;
  }
  get name() {
    return this.#name;
  }
  /** The clock is read only here, so that a derived value can make a file. */
  get lastModified() {
    return Number(this.#lastModified ?? Date.now());
  }
}

const exported = { isBytes, ...tagged({ Blob, File }) };
