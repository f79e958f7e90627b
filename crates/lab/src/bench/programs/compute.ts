// Common kinds of computing. Each handler gets a size, and gives it back if its own check of the work holds.

import { program } from "tidewell";

type Order = { size?: number };

const WORDS = ["tide", "well", "harbour", "ledger", "north", "quay", "signal", "rope", "lantern"];
const DAY_MS = 86_400_000;

const scatter = (n: number) => (n * 7919) % 10_007;
const word = (n: number) => WORDS[scatter(n) % WORDS.length] ?? "";
const range = (count: number) => Array.from({ length: count }, (_, n) => n);
const rows = (count: number) =>
  range(count).map((id) => ({
    id,
    owner: word(id),
    points: scatter(id),
    tags: [word(id + 1), word(id + 2)],
  }));

/** The Levenshtein distance. */
function distance(a: string, b: string): number {
  let above = range(b.length + 1);
  for (let i = 0; i < a.length; i++) {
    const row = [i + 1];
    for (let j = 0; j < b.length; j++) {
      const changed = (above[j] as number) + (a[i] === b[j] ? 0 : 1);
      row.push(Math.min(changed, (above[j + 1] as number) + 1, (row[j] as number) + 1));
    }
    above = row;
  }
  return above[b.length] as number;
}

export default program({
  on: {
    sorting(_, { size = 2000 }: Order) {
      const sorted = rows(size).sort((a, b) => a.points - b.points || a.id - b.id);
      return sorted.filter((row, n) => row.points >= (sorted[n - 1]?.points ?? 0)).length;
    },
    grouping(_, { size = 2000 }: Order) {
      const groups: Record<string, number[]> = {};
      for (const { owner, tags, id } of rows(size)) {
        const key = `${owner}/${tags[0]}`;
        groups[key] ??= [];
        groups[key].push(id);
      }
      return Object.values(groups).reduce((sum, ids) => sum + ids.length, 0);
    },
    patterns(_, { size = 2000 }: Order) {
      const text = range(size).map((n) => `${word(n)} wrote to ${word(n + 1)}${n}@example.com on 2027-01-06`);
      const masked = text.join("\n").replace(/(\d{4})-(\d\d)-(\d\d)/g, "$3.$2.$1");
      return [...masked.matchAll(/[\w.]+@\w+\.com on 06\./g)].length;
    },
    json(_, { size = 2000 }: Order) {
      let copy = rows(size);
      for (let turn = 0; turn < 3; turn++) copy = JSON.parse(JSON.stringify(copy));
      return copy.length;
    },
    cloning: (_, { size = 2000 }: Order) => structuredClone(structuredClone(rows(size))).length,
    diffs: (_, { size = 2000 }: Order) =>
      range(size / 20).reduce(
        (sum, n) => sum + 20 * distance(`${word(n)} by the sea`, `${word(n)} by the tea`),
        0,
      ),
    maps(_, { size = 2000 }: Order) {
      const [counts, seen] = [new Map<string, number>(), new Set<number>()];
      for (let n = 0; n < 4 * size; n++) {
        const key = `user-${n % size}`;
        counts.set(key, (counts.get(key) ?? 0) + 1);
        seen.add(n % size);
      }
      return [...counts.values()].filter((count, n) => count === 4 && seen.has(n)).length;
    },
    dates: (_, { size = 2000 }: Order) =>
      range(size).filter((n) => {
        const date = new Date(n * DAY_MS);
        const rebuilt = new Date(date.getFullYear(), date.getMonth(), date.getDate());
        return Date.parse(rebuilt.toISOString()) === n * DAY_MS;
      }).length,
  },
});
