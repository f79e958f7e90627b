# Cold starts

A burst of 8,000 events into a space with nothing cached took 4.5 to 5.1 s to drain, against a target of 3, and raised the other
spaces' p99 up to 3.6 times, against at most 2. **The first target is now met, and the second only in some runs.**

All figures are from `bench cold --others 10 --doc-scale 0.03` on twelve cores of their own. The machine's other half and its disk
were busy, so the others' p99 before a burst ranged from 15 to 112 ms. The 4.5 to 5.1 s were beside ten times as many spaces, and
the starting code was not run at this size.

## What the burst spent

Its thread's profile was 39% guest, 18% the sandbox's host side and 9% kernel, and its store used 2.8 s more CPU than the other two.
Reading the code showed four things that no profile would:

| Found | Change |
|---|---|
| Each program gets two events, and all first events ran before any second one. The documents, by our estimate 170 MB, exceed a thread's 128 MB of cache, so the second event could find them evicted. | A program that has waited for loads runs its next event at once. Not while direct writes are held: that stretched their longest wait to 61 ms in a test that allows 50. |
| One space could have 3,072 loads out, in batches of 256, each of which kept a reader from other spaces for milliseconds. | 1,024, in batches of 64. |
| The cells lay in one vector and one table of ids. Doubling either, or dropping them, was a single step. | Chunks of 1,024, and an index that keeps each hash. A closed space's chunks are dropped between other work. |
| The burst opens thousands of connections. Linux stalls a process with threads each time that its table of files doubles. | A node grows the table before it starts any thread. |

| Build | Drained in, s | Others' p99 before → during, ms |
|---|---|---|
| With [smaller snapshots](clean-state.md#smaller-snapshots) | 3.1 | 44 → 94 |
| And the first two changes, and [early restarts](miss-in-mid-run.md) | 3.1 | 112 → 70 |
| And chunks, and a cheaper guest | 2.2; 2.4 | 15 → 112; 16 → 85 |
| And the table of files | 2.0; 2.3 | 41 → 125; 39 → 49 |
| The last two builds without huge pages | 2.0; 2.1 | 40 → 61; 19 → 18 |

The space's executor peaked at 496 MiB in the first row, and at 399 MiB in the one later run that we looked at, with `--memory` at 1 GiB.
The noise is too large to credit any one change.

## What stalls a thread

We logged every round of a handler thread that took 6 ms or more. We expected opening the space, with its 4,000 programs, or eviction.
Instead there were 22 rounds of 6 to 11 ms within 0.7 s, in every phase of a round and on three threads, about one for each 2 to 4 MB by
which the cache grew. With `MIMALLOC_ALLOW_THP=0` there were none. So the first touch of a huge page costs about 7 ms in this virtual machine.
Any thread of any node can meet that, and direct writes, which no handler thread sees, were slow too.

Turning huge pages off is a poor trade for the main job. `tidewell` at 20,000 a second, mostly in turn:

| Huge pages | Handlers, µs an event | Commit p99, ms |
|---|---|---|
| On | 110, 120 | 188, 50 |
| Off | 116, 127, 138, 135 | 288, 68, 82, 114 |

They stay on. Never returning freed memory to the kernel did not help the burst (71 → 180 ms), since its pages are new. A thread that touches
memory ahead of the others was reasoned about and not built: it would have to guess where the allocator will go next.

## A space's first event

Every thread used to load each source for itself, in a round trip of its own after the space had opened. A thread now asks the
process's cache of compiled programs first, so an executor with four threads should load a source about once instead of four times.
Opening no longer matches each program against the graph unless the two disagree. Neither was measured alone, nor was a whole restart.
