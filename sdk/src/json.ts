// JSON as programs see it: integers beyond ±2^53 are BigInts, and exact in both directions.
import { isInteger, parse as parseLosslessly } from "lossless-json";
import type { Untyped } from "./context.js";
import { newKey } from "./platform.js";

const LARGEST_EXACT = 2n ** 53n;
const PLAIN_TAGS = ["[object Object]", "[object String]", "[object Boolean]"];
/** Libraries add fields to these. */
const OPAQUE_TAGS = / (Map|Set|Promise|Blob|File)\]/;

/** Like `JSON.parse`, but an integer beyond ±2^53 becomes a `BigInt`. */
export function parse(text: string): Untyped {
  // 2^53 has 16 digits.
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  return parseLosslessly(text, null, { parseNumber, onDuplicateKey: ({ newValue }) => newValue });
}

function parseNumber(text: string): number | bigint {
  const number = Number(text);
  if (Number.isSafeInteger(number) || !isInteger(text)) return number;
  const integer = BigInt(text);
  return integer > LARGEST_EXACT || integer < -LARGEST_EXACT ? integer : number;
}

/** Like `JSON.stringify`, but it writes `BigInt`s, and throws where that would lose a value. */
export function stringify(value: unknown): string {
  // A large number passes through the built-in writer as a string that starts with a random mark.
  let mark: string | undefined;
  const text = JSON.stringify(value ?? null, function (this: Record<string, unknown>, key, converted) {
    // Applications often give BigInt a `toJSON` that makes a string.
    const given = this[key];
    const digits = spell(typeof given === "bigint" || isInvalidDate(given) ? given : converted, key);
    if (digits === undefined) return converted;
    mark ??= newKey();
    return mark + digits;
  });
  if (text === undefined) throw new TypeError(`a ${typeof value} is not JSON`);
  return mark ? text.replace(new RegExp(`"${mark}([^"]*)"`, "g"), "$1") : text;
}

/** The spelling of a number that needs one of its own. */
function spell(value: unknown, key: string): string | undefined {
  if (typeof value === "bigint") return value.toString();
  const flaw = flawOf(value);
  if (flaw) throw new TypeError(`${flaw}${key && ` at ${JSON.stringify(key)}`} is not JSON`);
  // As plain digits it would come back as a BigInt.
  return typeof value === "number" && Math.abs(value) > LARGEST_EXACT ? value.toExponential() : undefined;
}

const isInvalidDate = (value: unknown): boolean => value instanceof Date && Number.isNaN(value.getTime());

/** Names a value whose content the built-in writer would lose. */
function flawOf(value: unknown): string | undefined {
  if (typeof value === "number" || value instanceof Number)
    return Number.isFinite(+value) ? undefined : `${value}`;
  if (typeof value === "function" || typeof value === "symbol") return `a ${typeof value}`;
  if (typeof value !== "object" || value === null || Array.isArray(value)) return undefined;
  const tag = Object.prototype.toString.call(value);
  if (PLAIN_TAGS.includes(tag)) return undefined;
  // A class with a tag of its own may still hold its content in fields, as a typed array does.
  return value instanceof Error || OPAQUE_TAGS.test(tag) || Object.keys(value).length === 0 ? tag : undefined;
}
