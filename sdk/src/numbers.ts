// What a number in JSON becomes, so that none is rounded.

export const LARGEST_EXACT = 2n ** 53n;
/** Some engines have no longer `BigInt`s. */
const MOST_DIGITS = 300_000;
const PARTS = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:e([+-]?\d+))?$/i;

/**
 * One that a `number` would round, such as `0.1234567890123456789` or `1e999`. It is written back as its `text`,
 * and in arithmetic it is the nearest `number`.
 */
export class ExactNumber extends Number {
  constructor(readonly text: string) {
    super(text);
    if (!PARTS.test(text)) throw new TypeError(`${JSON.stringify(text)} is not a number in JSON`);
    Object.freeze(this);
  }

  override toString(radix?: number): string {
    return radix === undefined ? this.text : super.toString(radix);
  }

  /** React shows an iterable, and throws on any other object. */
  [Symbol.iterator](): Iterator<string> {
    return [this.text].values();
  }
}

export function numberOf(text: string): number | bigint | ExactNumber {
  const number = Number(text);
  if (text.length <= MOST_DIGITS && !/[.e]/i.test(text)) {
    const integer = BigInt(text);
    return integer > LARGEST_EXACT || integer < -LARGEST_EXACT ? integer : number;
  }
  const written = `${number}`;
  const isSame = written === text || (Number.isFinite(number) && canonical(written) === canonical(text));
  return isSame ? number : new ExactNumber(text);
}

/** The same for all spellings of one magnitude. */
function canonical(text: string): string {
  const [, whole = "", fraction = "", exponent = "0"] = PARTS.exec(text) ?? [];
  const digits = whole + fraction;
  let [start, end] = [0, digits.length];
  while (digits[start] === "0") start++;
  while (digits[end - 1] === "0") end--;
  return start >= end ? "0" : `${digits.slice(start, end)}e${Number(exponent) + whole.length - start}`;
}
