# One budget for each node

The manual allows a node 1.5 times `--memory`, plus 600 MiB and its connections. But most bounds on work were for one space, and a node has thousands.
Testers passed the allowance in six ways, by up to 1,000 MiB, and a node that was killed for it met the same events again. Each cause was a queue that its own space bounded, or that nothing counted.

## The rule

Whatever holds bytes for work takes a **grant** from `model::budget`, and dropping the grant gives them back. The budget has 192 MiB and a sixteenth of `--memory`. Most of it is fixed because the limits of a run or a read are.

| Need | Mechanism |
|---|---|
| Nobody takes it all | Bytes count at four levels. A kind of work may have half, that kind in a sixteenth of the hashes a quarter, and in one space a fifth. The hashes stand in for a shard, which may be down. |
| Small work passes large | With each doubling of its size, a grant must leave a 48th more of each level free. |
| Begun work can finish | Work that is refused lets go of what it holds of that kind, and waits in line. The oldest claim of each kind may overdraw, one at a time, and by any amount. |
| Spaces take turns | Each has one claim for a kind and size. |
| A stalled job holds up nobody | It loses its grants after 1 s if others wait, and has twice as long the next time. |
| An ordinary event pays nothing | A space's first 8 KiB of a kind need no grant. Others take four atomic additions, and no lock unless somebody waits. |

Only a run can tell how much it makes. So it runs first, and is dropped if it gets no grant for the result. Its job then waits for that size, and runs again. Under pressure a large run thus costs twice its CPU time, and one run on each lane comes on top of the budget.

| Kind, in an executor | From | Until |
|---|---|---|
| `Events` | A large event is fetched or begins | Its run has ended |
| `Loads` | A run has read 2 MiB on a lane that is out of memory | It has ended |
| `Runs` | A handler pauses with writes, comes back from a scout, or ends | Its wave is accepted |
| `Values` | A derived value or a batch of an index's rows is made | The same |
| `Answers` | A query's result must wait | It passes the gate |
| `Builds` | A build asks for pages | Their rows are stored |

Reads, writes and the gateway have [their own entry](budget-outside-the-executor.md).

## Options

Only the chosen ones were built. The others were reasoned about.

| Option | Why not |
|---|---|
| Reserve a run's limit of 8 MiB before it starts | A node could then have about ten runs under way. |
| Keep a finished run, and stop its space | The first run of each of 1,500 spaces is the whole trouble. |
| One level, with thresholds for begun and new work | A flood of finished runs keeps it above the lower threshold, so nothing new starts. |
| A line for each lane | The lane that frees memory takes it again, and the others starve. |
| Wake the waiters as a grant is dropped | Grants are dropped under others' locks. Lanes ask at each flush instead, and at each tick while they wait. |
| Replace the lanes' lines of readers (`memory_line`) too | Those also let quick loads pass slow ones, which sizes cannot tell. They stay, with a grant on top for large reads. |
| Replace the journal's 4 MiB | That bounds the size of a wave, and stays. The 64 MiB for a space's unsent values went. |

## What went wrong

The generated tests of the scheduler now give a third of their seeds a budget of nothing, where all work goes by overdraft. A third of the simulator's get 32 KiB. The former found two hangs:

- **A batch of an index took its grant before it had loaded its totals.** It then blocked, asked again, was refused, let go of its loads, and never ended. It now asks once it has all its rows. Our first guess was that unsent values kept an overdraft for too long. That now lasts one wave, which did not end the hang.
- **A derived value held the overdraft while it waited for an index that needed it.** Its patience had doubled seven times. Such a job now gives its grant up at the next look.

The counting test first showed 0 MiB for events and for builds, with and without the budget. Its own history shared the payloads, and it had dropped the errands. So it now demands that each kind of work takes too much where the budget refuses nothing.

## Measured

What one executor holds in the counting test, in MiB, with a budget of 24 and a cache of 1:

| Work | Without | With |
|---|---|---|
| Finished runs | 43 | 10 |
| Runs that wait for a load | 55 | 3 |
| Long runs | 44 | 11 |
| Values over own writes | 55 | 5 |
| Scouts' runs | 30 | 11 |
| Derived values | 43 | 10 |
| Watched results, and both kinds of answers | 51 | 4 |
| Builds | 67 | 3 |

These are the highest resident peaks of three real nodes with `--memory 128MiB`, where the manual allows 794 MiB. They shared four cores of a crowded machine, so only the bytes mean much. Four steady spaces counted beside each load, and every count was right.

| Load | Peak, MiB |
|---|---|
| 1,500 spaces write 8 MB each | 468 |
| The same on separate stores and an executor | 366 |
| 600 spaces derive 8 MB each | 441 |
| 4,000 spaces get an event of 250 KB | 265 |
| 100 spaces build 16 indexes over 8 MB | 270 |
| Four times those two at once, with a kill or a pause about every 17 s | 390 |
| Ten times those two, with the same faults. It was stopped unfinished after seven minutes. | 406 |
| 15,000 spaces write 8 MB each, with a fault a minute. It was stopped unfinished after fifteen minutes. | 636 |
| Six spaces with 900 configs of 250 KB each | 240, and 1,042 before configs could be evicted |

## What stays

- [Six loads together](bugs/several-large-loads-together-pass-the-allowance.md) still pass the allowance, by about a fifth.
- Waves that a shard cannot take stay in memory until it can. [Several such shards](bugs/stalled-shards-hold-up-large-runs.md) can hold all that large runs may have.
- An open space keeps [what its programs declare](bugs/some-memory-is-beyond-the-budget.md).
- Each lane may pass its cache's share by 16 MiB, and its lines of small readers by up to 80 more. A tester of tenants took a node with `--memory 128MiB --threads 16` to 1,378 MiB, with 32 spaces whose handlers each read 240 MB. That was before [an ended run's reads were evicted at once](bugs/queued-events-and-reads-escaped-the-bounds-on-memory.md), and was not run again.
