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

lodash times its own calls, luxon guesses an offset from the present, and yjs draws an id for each document. None of that shows in
an answer, but a derived value has no event, and so it threw.

| Option | |
|---|---|
| A constant for everyone | `due < Date.now()` would be silently wrong, where it was an error. |
| A poisoned number that throws when it is used | lodash subtracts it and branches. |
| Evaluate the module twice and compare the snapshots | lodash keeps the time that it read. |
| A list of harmless packages | It covers only those, and `_.now()` is in the same file. |
| Stand-ins for packages alone, checked by a second run with others | Built. The user's own calls throw as before. |

The source map says which lines are a package's. The compiler condenses that into one comment, and the guest reports its frames' lines only when
the host asks. "Loading" could not mean that the whole stack is a package's: the line that requires a CommonJS module is mapped to the user's
file. So the walk outwards stops at the bundler's own helper, which has no mapping. `const today = dayjs()` at the user's top level still gets the event's time.

Random numbers drawn while loading are not frozen, though that costs the snapshot. A package that seeds its ids then would repeat them in every run.

Two samples are no proof. `isToday(date)` is false in both 2021 and 2222, and so passes where it used to throw. We accepted that for luxon,
which reads the clock in every `fromISO`. The manual says so.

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
