# Packages, and large sources

Times are CPU time for one run, from `benches/runs.rs` with the sandbox optimised, on a shared machine whose speed varied up to
twofold and which has no counter of instructions. Each is the best of 49 rounds.

## The problem

| Program | Before | After |
|---|---|---|
| A handler that returns 1 | 3–4 µs | 3–4 µs |
| The same beside lodash; using it | 3,500; 3,300 | 3; 4–7 |
| Beside zod; using it | Not deployed: 1.46 MB with its map | 4; 50 |
| Beside luxon; using it | 36; 1,000 | 3; 94 |
| Beside yjs; using it | 750; 960 | 4; 160 |
| Beside 200 KB of functions | 25–34 | 3–4 |
| The same, with 200–1,000 such sources in turn | 44–57 | 40–51 |

There were four causes. A package that read the clock as it loaded lost the module its snapshot. A snapshot was copied in and undone for
every run. It recorded the size of the memory that the *compiler* had grown, and a machine over 8 MiB is thrown away. And a module
that ended near the collector's threshold could have every run collect. The last two were found by reading, and not measured apart.

## The clock and random numbers

lodash times its own calls, luxon guesses an offset from the present, and yjs draws an id for each document. That seldom shows in
an answer, but a derived value has no event, and so it threw.

| Option | |
|---|---|
| A constant for everyone | `due < Date.now()` would be silently wrong, where it was an error. |
| A poisoned number that throws when it is used | lodash subtracts it and branches. |
| Evaluate the module twice and compare the snapshots | lodash keeps the time that it read. |
| A list of harmless packages | It covers only those, and `_.now()` is in the same file. |
| Stand-ins for packages alone, checked by a second run with others | Built, and taken out. See below. |
| More stand-ins | No number of samples finds a test that holds on one day, or one draw in a billion. |
| Taking single reads, each one reviewed, out of the bundle | Built. Every other read fails the run. |

**The stand-ins were a mistake.** A package got a time in 2021, the run was repeated with one in 2222, and it failed if the results differed.
We knew that two samples are no proof, and put that in the manual. A test then tried 14 uses of real packages that depend on the time or on chance.
All 14 gave a value, and in eight it was not the handler's: `isToday`, `hasSame`, an interval that contains the present, a date with no year.
The fixed time for a package that was loading had the same flaw, in handlers too: one that notes the year as it loads would have kept 2021.

Now the compiler replaces six reads (`compile/clock_reads.rs`), and nothing at run time knows of packages.

| Read | Why it cannot show |
|---|---|
| lodash's `shortOut` | It decides only whether a function gets annotations that serve debugging and speed. This is also lodash's read as it loads. |
| lib0's `lastLoggingTime`, as yjs loads | It is used only in a line of the log, which reads the clock again. |
| luxon's `fromObject`, and `local` or `utc` with a year | The present fills in leading fields that are missing, and gives a first guess at the offset. The guess matters only for a local time that comes twice. The replacement tests for both, and then does read the clock. |
| luxon's test of a zone's name | It formats the present and drops the text. |
| luxon's invalid dates | They hold an instant that no method shows. |

**Throwing, as the release did, was not safe either.** We missed the test of a zone's name at first. It caught our exception, and every date in a
named zone silently became invalid. So asking now ends the run, as passing a limit does, and a read that we miss is an error.

Letting a whole function of luxon's have a stand-in would not have been sound: `fromISO("09:00")` and `fromISO("2027-01-06")` share one read.
A read is known by its file and the tokens around it, so a version that changes them fails with an error. A version that kept them and used the
value anew elsewhere would not be noticed. A local time in a named zone now costs luxon two more look-ups of an offset, which was not measured.

dayjs and date-fns never read the clock for a complete date. A `Y.Doc` is lost to derived values: its random id orders concurrent edits and is
in every update, and telling a document that is only read would take changes all over yjs.

## Images

A snapshot over 48 KiB becomes an image of whole cards, which stays in its machine. A reset restores the marked cards from the image, so a run costs what
it touches. A runner keeps such machines in a quarter of its memory for paused runs. A miss overwrites the latest machine whose image served only one run, so that a long
tail passes through one machine and does not evict the sources that recur.

We expected whole cards to make a miss cheaper too. They did not measurably: a miss is half a megabyte from main memory either way. Not built, and only reasoned:

- Mapping the image copy-on-write. Reference counts make most touches writes, and some dozens of faults cost as much as the copy.
- A read barrier that fetches cards on demand. It needs a second, slower build of the engine.
- Sharing equal pages among sources. It would help only variants whose heaps have the same layout.

## Many sources

`bench shapes sources` on one store and one executor, in ms of both nodes' CPU time for one event to each source:

| | Tiny | 200 KB |
|---|---|---|
| The release, 50 sources | 8 | 11 |
| The release, 500 | 86 | 9,830 |
| Now, 500, with `--code-memory 6GiB` | 111 | 145 |
| Now, 5,000, the same | 1,233 | 1,640 |

The last two rows are from a development build, whose other costs are higher and flatter the ratio. The difference is about 80 µs an event. By the clock,
on a machine at a load of 90, the last row took 632 and 1,408 ms, and the one before it 128 and 46, which says only that the clock was no use.

So the cliff was the cache's size, and the cure is memory: about 1.2 MB for each such source, of which 0.45 is its JavaScript and map, kept for stacks. The cache no longer
keeps the source itself. With the default `--memory` it holds about a hundred of them, and beyond that the cliff is still there.

Compiling no longer counts towards a run's second, since only the run that finds the cache cold does it. A source of 8 MB of plain functions compiles, and its trivial handler takes 6 µs.

## What works where, in full

`tidewell deploy` takes a package's build for a worker in production: the export conditions are `workerd`, `worker`, `browser`, `module` and `production`, and
`process.env.NODE_ENV` is `"production"`. A package that needs a DOM even so, such as turndown, does not work. For Temporal use temporal-polyfill, since
@js-temporal/polyfill asks for the Indian calendar as it loads.

A package gets the time and random numbers as your own code does. In a handler they are the event's. In a derived value, an index or a query, asking for them fails the run, so these work only in handlers:

| Package | Only in a handler |
|---|---|
| date-fns | What compares with the present, such as `isToday`, `isPast` and `formatDistanceToNow`. |
| dayjs | `dayjs()`, and plugins' methods that call it, such as `isToday`, `fromNow` and `tz`. |
| luxon | `DateTime.now()`, `toRelative()` with no `base`, and a date with no year. In a named zone and with no offset given: a week date, and a local time that comes twice as the clocks go back, since luxon picks by the present offset. |
| lodash | `now`, `random`, `sample`, `sampleSize` and `shuffle`. |
| uuid, nanoid | New ids, other than `v3` and `v5`. |
| yjs | `new Y.Doc()`, which draws an id that decides the order of concurrent edits. Have the handler store the text or JSON beside the update. |
| decimal.js, valibot | `Decimal.random`, and a `cache` with a `maxAge`. |

For a value that depends on the time, have a timer write the time to a document.

lodash, luxon and yjs also read the clock in six places where it cannot reach a result, and a deploy takes those reads out. It finds them by the source's inline map, which `tidewell deploy` adds, and by the code around them, so not in a minified bundle. Any other package that asks as it loads makes every run load the module again, and fails the program's derived values, indexes and queries.
