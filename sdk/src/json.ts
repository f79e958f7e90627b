// JSON as programs see it: integers beyond ±2^53 are BigInts, and exact in both directions.
//
// The built-in parser and writer do the work. A large number passes through them as a string that
// starts with a random mark, which no document can contain but by a chance of 2^-122.
import { v4 } from "uuid";
import type { Untyped } from "./context.js";

const LARGEST_EXACT = 2n ** 53n;
/** Matches strings too, so that digits inside them are passed over. */
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Like `JSON.parse`, but an integer beyond ±2^53 becomes a `BigInt`. */
export function parse(text: string): Untyped {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  const mark = v4();
  const marked = text.replace(STRING_OR_NUMBER, (token) => (isLarge(token) ? `"${mark}${token}"` : token));
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(mark) ? BigInt(value.slice(mark.length)) : value,
  );
}

function isLarge(token: string): boolean {
  return /^-?[1-9]\d{15,}$/.test(token) && BigInt(token.replace("-", "")) > LARGEST_EXACT;
}

/** Like `JSON.stringify`, but it writes `BigInt`s, and throws where that would lose a value. */
export function stringify(value: unknown): string {
  let mark: string | undefined;
  const text = JSON.stringify(value ?? null, function (this: Record<string, unknown>, key, converted) {
    // Applications often give BigInt a `toJSON` that makes a string.
    const digits = spell(typeof this[key] === "bigint" ? this[key] : converted, key);
    if (digits === undefined) return converted;
    mark ??= v4();
    return mark + digits;
  });
  if (text === undefined) throw new TypeError(`a ${typeof value} is not JSON`);
  return mark ? text.replace(new RegExp(`"${mark}([^"]*)"`, "g"), "$1") : text;
}

/** The spelling of a number that needs one of its own. */
function spell(value: unknown, key: string): string | undefined {
  if (typeof value === "bigint") return value.toString();
  const isOpaque = value instanceof Map || value instanceof Set || value instanceof Promise;
  if (isOpaque || (typeof value === "number" && !Number.isFinite(value))) {
    throw new TypeError(`${value}${key && ` at ${JSON.stringify(key)}`} is not JSON`);
  }
  // As plain digits it would come back as a BigInt.
  return typeof value === "number" && Math.abs(value) > LARGEST_EXACT ? value.toExponential() : undefined;
}
