# Trails

The lanes took 137 of a saturated event's 200 µs, and had to lose 40. **They lost about 25 µs when saturated, 4 to 14% below that, and nothing on `projects`.**
[The account of what is left](event-roofline.md) is an entry of its own. Since then, most notes are [taken only now and then](executor-steps.md#each-change).

## The problem

By functions, the profile is flat. By instructions it is not: 37% of a lane's samples fell on a few hundred single ones, mostly the first
load from a program, a cell, a table's entry or a free block. A small C program then showed what such a load costs on our EPYC VM, in 512 MiB of huge pages.

| 64 random lines, each | ns |
|---|---|
| One after another, each address depending on the last | 310 |
| The same, when the page's translation is cached | 190 |
| Prefetched together | 25 |
| Prefetched one at a time, between other work | 40 |

Even within huge pages, a walk over 8,000 small ones took 26 ns a step, and over 2,000 only 7. So we take it that the host maps the VM by small pages,
and that its translations reach 16 MiB whatever the guest does. That would explain why [huge pages](pages-and-lanes.md) gained so little.

[Fetching ahead](one-edit.md) had failed before, because finding an address takes the very loads that were to be saved.

## What was built

- **Trails.** Each lane notes the addresses that the last events of a space and of a program used, up to 46 spans each. The next event prefetches them all.
  An address is never read, so none has to be withdrawn when memory is freed or moved. It drops out when it has not been noted for one to three events.
  Collections do not tell where their memory is, so any word of one that looks like an address is taken for one. A test shows if that stops finding a table's entries.
- **Spares.** The lanes and the Raft thread keep the last 64 blocks that they freed of each size up to 4 KiB, and use those first. They give them back every 100 ms, so none holds a page for long.
  This was [tried and dropped](event-budget.md#the-handlers-share) when an event passed through several threads. Now most of its blocks live and die on one.
- **Effects in visits.** Delivered effects were all accepted as a round began, and run as it ended. So their spaces were fetched two or three times, and any direct write between gave them queue rows.
  Now each call of effects is a visit, like a space's posts. Such calls keep their order, where one could overtake another that waited behind a post.

## Each by itself

In a throw-away build, each lane drew one of these settings every 100 ms, and logged its CPU time and handled events. So the machine's drift cancels.
Three nodes shared six cores, with `tidewell --scale 0.5 --doc-scale 0.02`, no LTO, and data in memory. Cells are a lane's µs for each handled event, of which a client's makes 1.4.

| Setting | At 17,000 a second | Offered 20,000 | Offered 34,000 |
|---|---|---|---|
| Trails are noted, but nothing is prefetched | 112.5 | 100.7 | 107.9 |
| With spares | 109.0 | 95.0 | **108.8** |
| And the prefetching | 98.6 | 87.0 | 96.2 |
| And effects in visits | 94.8 | | 95.9 |
| And visits that wait a round, which was not kept | 96.4 | | 98.3 |

The first column's cells are good to about 1%. In the other two runs a sixth and a third of the posts were refused, and a bug, since fixed, had busy nodes hand their shards over.
**The first row flatters the rest.** It pays for keeping trails, about 4%, and lacks two older prefetches that they replaced.

So whole builds also ran side by side, each on four cores. Each row is one run, and its cells are without and with all three changes.

| Workload, events a second | Lanes, µs | The event, µs |
|---|---|---|
| `tidewell --scale 0.33`, 12,000, before the Raft thread had spares | 114 → 98 | 215 → 202 |
| The same at 10,000, with those, while the machine was slower | 167 → 146 | 308 → 276 |
| `tidewell --scale 0.2` on one node, 10,000 | 125 → 120 | 175 → 169 |
| `tidewell --scale 0.1 --executors 2`, 5,000 | 201 → 202 | 478 → **492** |
| `counter --scale 0.1`, 10,000 | 88 → 70 | 189 → 162 |
| `hot`, 10,000 | 29 → 28 | 91 → 92 |
| `projects --scale 0.33`, 2,000 | 772 → **791** | 1,289 → **1,322** |
| The same, with the sides swapped | 830 → 812 | 1,348 → 1,343 |

Offered 32,000 a second on six cores, with data in memory, the builds ran in turn for 10 s, twice. The build without also had two later commits, of which one changes admission.

| | Lanes, µs | The event, µs | Completed a second | Cores used |
|---|---|---|---|---|
| Without | 149, 145 | 226, 220 | 23,792, 23,070 | 5.4, 5.1 |
| With | 126, 118 | 198, 183 | **21,640**, 26,724 | 4.3, 4.9 |

So the new build refused posts while cores were idle, and once completed fewer. We did not find out why.

Beside `a2ee685b`, `projects` at 1,500 a second took 1,514 µs against 2,011, so 0.75 where the aim is 0.5. Its p99 in that one run was **1,654 ms against 500**, on a disk shared with other work.
A program of `projects` reads other documents and index rows with each event, which no trail foresees. At that rate its rounds are also short.

## What it costs

- Up to a sixteenth of an executor's memory, taken from the paused runs' part: 32 MiB by default in a node of both roles. That holds 65,000 trails, and a node of the main job has 100,000 programs.
  A full table gives up trails in no order. The runs above had room for all.
- Following and noting trails is 8% of a lane, of which about half is the prefetches' own wait.
- `unsafe` in the allocator, and one instruction of assembly that reads a collection's words. Only x86-64 prefetches.

## Planted faults

No answer depends on a trail, and the simulator's lanes keep none. The allocator's test failed at once when sizes were rounded down, and when a block grew into the next size without moving.
None was planted in the visits. A unit test has their order, and a target's mark would refuse an effect that came out of turn.

## What was not kept

| Attempt | Outcome |
|---|---|
| Visits for which a round has no time wait for the next; spaces with many calls go last; a little leftover work no longer ends the visits | 93% of visits ran at once, in place of 86%, and no time was saved. |
| Prefetching each value before it is copied into the write buffer | Within the noise. |
| Linking the 4,000 functions that a profile names side by side, since a lane's code lies on 850 pages | On one node, 171 → 163 µs an event, and 166 → 155 with the sides swapped. **It works, but was not kept:** it needs a stored list of symbols, whose hashes change with the compiler and its options. Without the hashes, the list matches 11 MB of code in place of 3.6, which we did not time. |

## Wrong guesses

- That hiding the first touches would give most of their 37%. A third of them are in the write buffer, RocksDB, the filters of keys and documents that the payload names, where no event is like the last.
  And a prefetch still waits for its translation.
- That the cold rows of the header mattered. A load within a run reads no header, and all readers together took 3 to 10 µs. Hashing names is under 1% of a lane, and so are the reads for keys.
