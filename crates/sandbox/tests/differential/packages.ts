// A program that puts seeded inputs through common packages.

import { Ajv } from "ajv";
import * as dates from "date-fns";
import dayjs from "dayjs";
import { Decimal } from "decimal.js";
import { enablePatches, produceWithPatches } from "immer";
import lodash from "lodash";
import * as _ from "lodash-es";
import { DateTime } from "luxon";
import { marked } from "marked";
import { nanoid } from "nanoid";
import * as R from "ramda";
import * as uuid from "uuid";
import * as v from "valibot";
import * as yaml from "yaml";
import * as Y from "yjs";
import { z } from "zod";
import { outcome } from "./outcome.js";
import { Random } from "./random.js";
import { textProbes } from "./texts.js";

enablePatches();

const WORDS = ["fooBar", "Crème brûlée", "ann@example.com", "2024-02-29T13:05:09Z", "a: b", "012", "😀", ""];
const MARKUP = [
  "# ",
  "**",
  "_",
  "`",
  "\n",
  "\n\n",
  "- ",
  "1. ",
  "> ",
  "[a](b)",
  "</script>",
  "|a|\n|-|\n",
  "&",
];

function probes(random: Random): Record<string, () => unknown> {
  const number = () => (random.below(2e6) - 1e6) / random.pick([1, 3, 100, 1e9]);
  const text = () => random.several(2, () => random.pick(WORDS)).join(" ");
  const date = () => new Date(random.below(4e12));
  const row = () => ({ name: text(), amount: number(), tags: random.several(3, text), at: date() });
  const rows = () => random.several(5, row);
  const schema = z.object({
    name: z.union([z.email(), z.iso.datetime(), z.string().min(9)]),
    amount: z.number().multipleOf(0.01),
    tags: z.array(z.string().trim().toUpperCase()).max(2),
    at: z.coerce.date(),
  });
  return {
    ...textProbes(random),
    "lodash, collections": () => [_.groupBy(rows(), "tags.length"), _.orderBy(rows(), ["name", "amount"])],
    "lodash, objects": () => [_.merge(row(), row()), _.cloneDeep(new Map([[row(), rows()]]))],
    "lodash, text": () => [_.kebabCase(text()), _.deburr(text()), _.template("<%- a %>")({ a: text() })],
    "lodash, numbers": () => [_.round(number(), 2), _.meanBy(rows(), "amount"), _.isEqual(rows(), rows())],
    zod: () => {
      const { data, error } = schema.safeParse(row());
      return [data, error?.message];
    },
    "date-fns, text": () => [
      dates.format(date(), "PPPPpppp RRRR-II QQQ"),
      dates.formatDistance(date(), date()),
      dates.parse(dates.format(date(), "d MMM yy h:mm a"), "d MMM yy h:mm a", date()),
    ],
    "date-fns, sums": () => [
      dates.addBusinessDays(dates.endOfMonth(date()), random.below(99)),
      dates.intervalToDuration({ start: date(), end: date() }),
    ],
    "decimal.js": () => [new Decimal(number()).div(number()).toFixed(12), Decimal.ln(number()).toString()],
    immer: () =>
      produceWithPatches({ rows: rows() }, (draft) => {
        draft.rows.splice(random.below(3), 1, row());
        for (const it of draft.rows) it.tags.sort();
      }),
    marked: () => marked.parse(random.several(12, () => random.pick(MARKUP) + text()).join("")),
    yaml: () => {
      const written = yaml.stringify(rows());
      return [written, yaml.parse(written)];
    },
    "lodash, as CommonJS": () => [
      lodash.curry((a: string, b: string) => a + b)(text())(text()),
      lodash(rows()).map("amount").sortBy().take(2).value(),
    ],
    ajv: () => [validate(row()), validate.errors],
    valibot: () => {
      const { output, issues } = v.safeParse(v.object({ name: v.pipe(v.string(), v.email()) }), row());
      return [output, issues?.map((issue) => issue.message)];
    },
    ramda: () => R.pipe(R.map(Math.abs), R.uniq, R.sum)(R.pluck("amount", rows())),
    dayjs: () => dayjs(date()).add(random.below(99), "month").startOf("week").format("ddd D MMM YYYY"),
    luxon: () =>
      DateTime.fromISO(date().toISOString(), { zone: "America/New_York" }).plus({ weeks: 9 }).toISO(),
    "luxon, local times": () => {
      const zone = random.pick(["UTC+3", "America/New_York", "Europe/London", "Australia/Lord_Howe"]);
      // None of these zones repeats an hour after 03:00.
      const local = `${date().toISOString().slice(0, 11)}${10 + random.below(14)}:30`;
      return DateTime.fromISO(local, { zone }).toMillis();
    },
    uuid: () => uuid.v5(text(), uuid.v5.URL),
  };
}

/** These draw random numbers, which a derived value may not. */
function handlersProbes(random: Random): Record<string, () => unknown> {
  const text = () => random.several(2, () => random.pick(WORDS)).join(" ");
  return {
    "random ids": () => [uuid.version(uuid.v4()), nanoid().length],
    "random ids in yjs": () => {
      const [here, there] = [new Y.Doc(), new Y.Doc()];
      here.getText().insert(0, text());
      Y.applyUpdate(there, Y.encodeStateAsUpdate(here));
      there.getText().insert(0, text());
      return there.getText().toString();
    },
  };
}

const validate = new Ajv({ allErrors: true }).compile({
  type: "object",
  properties: { name: { type: "string", pattern: "^[a-z]" }, amount: { type: "integer", minimum: 0 } },
});

const outcomes = (seed: number, ...groups: (typeof probes)[]) =>
  groups
    .flatMap((group) => Object.entries(group(new Random(seed))))
    .map(([name, probe]) => [name, outcome(probe)]);

export default {
  on: { go: (_ctx: unknown, seed: number) => outcomes(seed, probes, handlersProbes) },
  derive: { it: (ctx: { get(id: string): number }) => outcomes(ctx.get("payload"), probes) },
};
