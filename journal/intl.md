# Intl, URL and the text codecs

QuickJS has no `Intl`, and its `toLocaleString` and `localeCompare` ignore their arguments: 14:00Z in New York
came out as 2 PM. Libraries that catch a missing global answer wrongly, as zod's `z.url()` did, and a bundle
with luxon, dayjs and date-fns did not deploy. [The manual](../docs/globals.md) says what there is now.

Times below are CPU time from `perf stat` on a debug build, on a shared machine whose own noise was up to
a factor of two. They are the best of 7 runs unless said otherwise.

## Where the work is done

On the host, with ICU4X, jiff, `url` and `encoding_rs`. In the guest, their tables (the binary's constants
grew from about 6 MB to 13) would not fit the 3 MiB that a machine starts with. ICU4C and ada would match
Node exactly, but are C++ that would parse tenants' text outside the sandbox. Neither was tried.

The guest holds no handle to a formatter. It sends a recipe, the JSON of the locales and options, and each
thread keeps the last 128 formatters. So a call depends on its arguments alone, and a module that makes its
formatters at the top level still has a snapshot. A decoder in the middle of a stream is the one exception.

## Lazily or in the base image

The guest's side is about 600 lines of JavaScript. We guessed that evaluating it in advance would tax every
run, through more objects for the collector, and first kept it as bytecode behind getters (commit aa1a3e5).

| One run | On first use | In the base image |
|---|---|---|
| `return 1` | 5.5 µs | 5.6 µs |
| Builds and writes 50 objects (median of 25) | 105 µs | 109 µs |
| Makes 40,000 objects, with collections | 14 ms | 14 ms |
| One `toLocaleString` of a number | 284 µs | 19 µs |
| One of a date, in a zone | 306 µs | 44 µs |
| One `new URL` | 87 µs | 17 µs |

The guess was wrong: the first three rows differ by less than the noise. The base image is shared, and a reset
restores only what a run wrote. So the getters and the bytecode went.

`localeCompare` used to be native, and a sort calls it n log n times. Through the general path it took about
4 µs, so 20,000 names would have passed the run's second. With no locale and no options it now has a call of
its own, at 1.9 µs. With options it takes about 10 µs, most of it in reading them; a `Collator` reads them once.

## A call cannot be interrupted

Its time is charged to the run when it returns, so each must be short. A bound of 256 KiB on the arguments was not enough:

| Input within 256 KiB | One request | Bound |
|---|---|---|
| A host of 130 labels, each of 990 different Han characters (Punycode is quadratic) | 550 ms | 4,096 bytes beyond ASCII in a host |
| Two comparisons of Tibetan vowel signs, in rows of 255 | 140 ms | 256 marks in a row, set in advance |
| 50,000 `..` segments; 120,000 digits in numeric order; Greek casing | Under 40 ms | None needed |

These are wall times, of one try each. The bounds fail the run and cannot be caught, or a validator's `catch`
would call a good URL bad. Decoding needs none, since the guest sends 48 KiB at a time.

## How near to Node

Node 20 has CLDR 48, and ICU4X 2.4 has 49. A first sweep of 81 sets of options in 21 locales differed in 252 of
1,701 answers, nearly all in wording. Only one of en-US's was a different text: `07` for a lone two-digit second, where Node has `7`.

ICU4X has no skeleton matching. It offers a few sets of fields in three lengths, which come from a locale's
date styles. We take the nearest pattern and adjust its widths. What needed more:

| Found | Done |
|---|---|
| German `06.01.2027` for Node's `6.1.2027`, and the like in Japanese, Dutch and others | The `yMd` patterns are not in the data. A list names 24 locales that do not pad. |
| A medium German date has no month's name | Try the next length. |
| Canada's short date was `27-1-6` | A year before a hyphen is written in full. |
| Fields that were not asked for, as a month between a year and a day | It throws. |
| The currency formatter fixes the digits and gives no parts | We fill its patterns ourselves. |
| `useGrouping: "always"` acts as `"auto"` | A provider changes the minimum. |

Left as it is: `US$` where Node has `USD` in some locales, Austria's separator for money, `GMT+0` for London in
en-US, the brackets around a short Japanese weekday, and `file:///C|/`, which `url` does not turn into `C:`.
For `hour12: false` we give `00:00`, as today's standard does, and not Node 20's `24:00`.

A bundle of zod, luxon, dayjs, date-fns and nanoid, on a real cluster with `TZ=Asia/Tokyo` and a German `LANG`,
agreed with Node in 34 of 35 checks, among them all of luxon's presets. The other had `UTC-5` for the French `UTC−5`.
The tests keep Node's answers in files, since another Node would have other data.
