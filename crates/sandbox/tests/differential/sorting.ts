// A program that sorts seeded arrays, and gives a digest of each sort's comparisons and of its result.

import { outcome } from "./outcome.js";
import { Random } from "./random.js";

type Items = { length: number; [at: number]: number };
type Sorts = Record<"sort" | "toSorted", (order?: (a: number, b: number) => unknown) => Items>;

/** An item is its rank times this, plus its first place, so that ties can be told apart. */
const PLACES = 4096;

function probe(random: Random): [string, string] {
  const length = random.below(random.pick([4, 10, 70, 300, PLACES]));
  const [ranks, stretch, moment] = [
    random.pick([2, 9, 999]),
    1 + random.below(400),
    random.below(4 * length),
  ];
  const [shape, rankAt] = random.pick(
    Object.entries<(at: number) => number>({
      scattered: () => random.below(ranks),
      rising: (at) => (random.below(30) ? at >> 1 : random.below(length)),
      falling: (at) => length - at + random.below(2),
      "saw-toothed": (at) => at % stretch,
      "unevenly saw-toothed": (at) => Math.floor(at ** 1.5 / 9) % (9 * stretch),
      clustered: (at) => ((Math.floor(at / 20) * 7919) % ranks) * 20 + (at % 20),
    }),
  );
  const plain: (number | undefined)[] = Array.from({ length }, (_, at) => rankAt(at) * PLACES + at);
  const kind = random.pick(["array", "array", "array with holes", "typed array"]);
  for (let left = kind === "array with holes" ? 3 : 0; left > 0; left--) {
    plain[random.below(length)] = undefined;
    delete plain[random.below(length)];
  }
  const items = (kind === "typed array" ? Float64Array.from(plain) : plain) as unknown as Items & Sorts;
  let [calls, digest] = [0, 0];
  const note = (item: number) => (digest = (Math.imul(digest, 31) + item) | 0);
  const [manner, order] = random.pick(
    Object.entries<(a: number, b: number) => unknown>({
      consistent: (a, b) => a - b,
      "ties last": (a, b) => (a < b ? -1 : 1),
      "ties first": (a, b) => (a > b ? 1 : -1),
      boolean: (a, b) => a > b,
      shuffling: () => random.below(3) - 1,
      "sometimes wrong": (a, b) =>
        random.below(20) ? a - b : random.pick([-1, 0.5, Number.NaN, "-1", null]),
      throwing: (a, b) => (calls === moment ? BigInt("no") : a - b),
      overwriting: (a, b) => {
        items[random.below(length)] = calls;
        return a - b;
      },
      resizing: (a, b) => {
        if (calls === moment) plain.length = random.below(2 * length);
        return a - b;
      },
    }),
  );
  const compare = (a: number, b: number) => {
    [a, b, ++calls].forEach(note);
    return order(Math.floor(a / PLACES), Math.floor(b / PLACES));
  };
  const [method, isDefault] = [random.pick(["sort", "toSorted"] as const), random.below(12) === 0];
  const noteAll = (all: Items) => Array.from(all, (item, at) => note(at in all ? (item ?? -1) : -2)).length;
  const ending = outcome(() => noteAll(items[method](isDefault ? undefined : compare)));
  noteAll(items);
  const name = `${method} of a ${shape} ${kind} of ${length}, ${isDefault ? "by default" : manner}`;
  return [name, `${ending} after ${calls} comparisons: ${digest}`];
}

export default {
  on: {
    go(_ctx: unknown, seed: number) {
      const random = new Random(seed);
      return Array.from({ length: 20 }, () => probe(random));
    },
  },
};
