// JSON whose numbers are exact in both directions.
import type { Untyped } from "./context.js";
import { ExactNumber, LARGEST_EXACT, numberOf } from "./numbers.js";
import { newKey } from "./platform.js";

/** A `number` holds any 15 digits, unless their exponent is very large or very small. */
const MAY_BE_ROUNDED = /\d[\d.]{15}|\de[+-]?\d{3}/i;
const PLAIN_TAGS = ["[object Object]", "[object String]", "[object Boolean]"];
/** Libraries add fields to these. */
const OPAQUE_TAGS = / (Map|Set|Promise|Blob|File)\]/;

/** Like `JSON.parse`, but an integer beyond ±2^53 becomes a `BigInt`, and what else would be rounded an `ExactNumber`. */
export function parse(text: string): Untyped {
  if (!MAY_BE_ROUNDED.test(text)) return JSON.parse(text);
  // Such a number passes through the built-in reader as a string that starts with a random mark.
  const [mark, pieces, numbers] = [newKey(), [] as string[], [] as unknown[]];
  const token = /"|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:e[+-]?\d+)?/gi;
  let copied = 0;
  for (let found = token.exec(text); found; found = token.exec(text)) {
    const [spelling] = found;
    if (spelling === '"') token.lastIndex = endOfString(text, token.lastIndex);
    else if (MAY_BE_ROUNDED.test(spelling)) {
      const number = numberOf(spelling);
      if (typeof number === "number") continue;
      pieces.push(text.slice(copied, found.index), `"${mark}${numbers.push(number) - 1}"`);
      copied = token.lastIndex;
    }
  }
  if (numbers.length === 0) return JSON.parse(text);
  return JSON.parse(pieces.join("") + text.slice(copied), (key, value) => {
    if (key.startsWith(mark)) throw new SyntaxError("a key in JSON must be a string");
    return typeof value === "string" && value.startsWith(mark) ? numbers[+value.slice(mark.length)] : value;
  });
}

function endOfString(text: string, from: number): number {
  for (let end = text.indexOf('"', from); end >= 0; end = text.indexOf('"', end + 1)) {
    let escapes = 0;
    while (text[end - 1 - escapes] === "\\") escapes++;
    if (escapes % 2 === 0) return end + 1;
  }
  return text.length;
}

/** Like `JSON.stringify`, but it writes `BigInt`s and `ExactNumber`s, and throws where that would lose a value. */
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
  if (value instanceof ExactNumber) return value.text;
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
