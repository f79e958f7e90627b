// `TextEncoder`, `TextDecoder` and `crypto.getRandomValues`. Bytes cross to and from the host in Base64.

const nameEncoding = rangeHost(Call.NameEncoding);
const decode = host(Call.Decode);
const drawBytes = host(Call.RandomBytes);

/** Passed in one call. The run can be paused between two. */
const CHUNK_BYTES = 48 * 1024;
const RANDOM_BYTES = 65536;

function bytesOf(source) {
  if (ArrayBuffer.isView(source)) return new Uint8Array(source.buffer, source.byteOffset, source.byteLength);
  if (source instanceof ArrayBuffer || source instanceof SharedArrayBuffer) return new Uint8Array(source);
  throw new TypeError("the input must be an ArrayBuffer or a view of one");
}

/** Visits at least one, in Base64, and says whether more follow. */
function eachChunk(source, visit) {
  const bytes = bytesOf(source);
  for (let at = 0; at === 0 || at < bytes.length; at += CHUNK_BYTES)
    visit(bytes.subarray(at, at + CHUNK_BYTES).toBase64(), at + CHUNK_BYTES < bytes.length);
}

class TextEncoder {
  get encoding() {
    return "utf-8";
  }
  encode(text = "") {
    return utf8(`${text}`.toWellFormed());
  }
  encodeInto(text, target) {
    if (!(target instanceof Uint8Array)) throw new TypeError("the destination must be a Uint8Array");
    // Each code unit takes a byte or more, and the one after those may end a pair of surrogates.
    const bytes = utf8(`${text}`.slice(0, target.length + 1).toWellFormed());
    const isContinuation = (byte) => (byte & 0xc0) === 0x80;
    let written = Math.min(bytes.length, target.length);
    while (isContinuation(bytes[written])) written--;
    const fitting = bytes.subarray(0, written);
    target.set(fitting);
    const read = fitting.reduce((units, byte) => units + (isContinuation(byte) ? 0 : byte < 0xf0 ? 1 : 2), 0);
    return { read, written };
  }
  get [Symbol.toStringTag]() {
    return "TextEncoder";
  }
}

let decoders = 0;

class TextDecoder {
  #number = decoders++;
  #encoding;
  #fatal;
  #ignoreBOM;

  constructor(label = "utf-8", given = {}) {
    this.#encoding = nameEncoding(`${label}`.toWellFormed());
    this.#fatal = !!given?.fatal;
    this.#ignoreBOM = !!given?.ignoreBOM;
  }
  get encoding() {
    return this.#encoding;
  }
  get fatal() {
    return this.#fatal;
  }
  get ignoreBOM() {
    return this.#ignoreBOM;
  }
  decode(source = new Uint8Array(), given = {}) {
    let text = "";
    eachChunk(source, (chunk, goesOn) => {
      text += decode(
        this.#number,
        this.#encoding,
        this.#fatal,
        this.#ignoreBOM,
        chunk,
        goesOn || !!given?.stream,
      );
    });
    return text;
  }
  get [Symbol.toStringTag]() {
    return "TextDecoder";
  }
}

function getRandomValues(array) {
  if (!ArrayBuffer.isView(array) || !/int/i.test(array[Symbol.toStringTag]))
    throw new DOMException("the argument must be a typed array of integers", "TypeMismatchError");
  if (array.byteLength > RANDOM_BYTES)
    throw new DOMException(`at most ${RANDOM_BYTES} bytes can be drawn at a time`, "QuotaExceededError");
  bytesOf(array).setFromBase64(drawBytes(array.byteLength));
  return array;
}

const exported = { TextEncoder, TextDecoder, getRandomValues, bytesOf, eachChunk };
