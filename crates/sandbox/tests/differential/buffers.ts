// Seeded uses of `Buffer`.

import type { Random } from "./random.js";

const ENCODINGS = [
  "utf8",
  "UTF-8",
  "latin1",
  "ascii",
  "hex",
  "base64",
  "base64url",
  "utf16le",
] as BufferEncoding[];
const PIECES = ["a", "a", "b", "0f", "C3", "-_", "+/", " ", "é", "€", "😀", "\ud800", "\0"];
const NUMBERS = [
  "Int8",
  "UInt8",
  "Int16LE",
  "Uint16BE",
  "Int32BE",
  "UInt32LE",
  "FloatLE",
  "DoubleBE",
  "IntLE",
  "IntBE",
  "UIntLE",
  "UintBE",
];

export function bufferProbes(random: Random): [string, () => unknown][] {
  const text = () => random.several(6, () => random.pick(PIECES)).join("");
  const bytes = (most: number) =>
    Buffer.from(random.several(most, () => random.pick([97, 97, 98, 0xc3, 0xa9, 0, 255])));
  const [place, signed] = [() => random.below(9), () => random.below(30) - 15];
  const encoding = random.pick(ENCODINGS);
  // Node.js reads a wide character's low byte as a digit.
  const written = /hex|base/.test(encoding)
    ? text().replace(/[^ -~]/g, "") + random.pick(["", "=="])
    : text();
  const amount = () =>
    random.pick([0, 127, 128, 255, 256, -129, -1, 1.5, 65536, 2 ** 31, -(2 ** 40), 2 ** 48]);
  const call = (owner: object, method: string, ...values: unknown[]): [string, () => unknown] => [
    `${method} ${JSON.stringify([owner, ...values], (_, it) => (typeof it === "bigint" ? `${it}n` : it))}`,
    () => {
      const result = Reflect.get(owner, method).apply(owner, values);
      return [Buffer.isBuffer(result) ? result.toJSON() : result, JSON.stringify(owner)];
    },
  ];
  const on = (method: string, ...values: unknown[]) => call(bytes(16), method, ...values);
  return [
    call(Buffer, "from", written, encoding),
    call(
      Buffer,
      "from",
      random.pick<unknown>([[1, 257], Uint16Array.of(258), bytes(3).toJSON(), Object("é"), 5, null, {}]),
    ),
    call(Buffer, "from", Uint8Array.of(1, 2, 3, 4, 5, 6).buffer, place(), place()),
    call(Buffer, "alloc", place(), random.pick([text(), 300, undefined])),
    call(
      Buffer,
      "concat",
      random.several(3, () => bytes(4)),
      random.pick([undefined, place()]),
    ),
    call(Buffer, "byteLength", text()),
    on("toString", encoding),
    on("toString", encoding, signed(), signed()),
    on(random.pick(["slice", "subarray"]), signed(), signed()),
    on(
      random.pick(["indexOf", "lastIndexOf", "includes"]),
      random.pick([bytes(2), "é", 97 + 256]),
      random.pick([undefined, signed()]),
    ),
    on("write", written, ...random.several(2, place), encoding),
    on("fill", random.pick([text(), bytes(3), 7]), ...random.several(2, place)),
    on("copy", bytes(9), ...random.several(3, place)),
    call(bytes(2), random.pick(["compare", "equals"]), bytes(2)),
    on(random.pick(["swap16", "swap32", "swap64"])),
    on("map", (byte: number) => byte + 1),
    on(`read${random.pick([...NUMBERS, "BigInt64LE", "BigUInt64BE"])}`, place(), place()),
    on(`write${random.pick(NUMBERS)}`, amount(), place(), place()),
    on(random.pick(["writeBigInt64BE", "writeBigUInt64LE"]), random.pick([-1n, 2n ** 63n, 5n])),
  ];
}
