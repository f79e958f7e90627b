# Cold starts

A burst of 8,000 events into a space with nothing cached took 4.5 to 5.1 s to drain, against a target of 3, and raised the other
spaces' p99 up to 3.6 times, against at most 2. **The first target is now met, and the second only in some runs:** see [the last figures](#where-it-stands).

Up to [the second attempt](#a-second-attempt), all figures are from `bench cold --others 10 --doc-scale 0.03` on twelve cores of their own. The machine's other half and its disk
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

## A second attempt

Beside all 9,000 spaces on an idle machine, the burst then took 2.9 to 3.3 s, and the others' p99 rose up to five times. The figures from here on are from
`bench cold --others 50 --doc-scale 0.02` on twelve cores of a shared machine, in builds without link-time optimisation.

**The neighbours queued.** We logged every event that took over 30 ms from acceptance to commit. Late in a burst these were nearly all the events
of the cold space's thread. A space that was far behind took turns of six steps, about 2 ms, after every four turns of the others. But most of those
only take note of a reply, and a thread's other spaces need about 5,000 a second. Spaces that are behind now get half of the thread's time.

**The burst's own thread.** Three clusters ran at once, with almost no other load, for four bursts each. The table has the CPU time of the space's executor.

| Build | Drained in, s | CPU, s |
|---|---|---|
| Before | 3.5, 2.6, 2.3, 2.8 | 3.9, 3.1, 2.6, 3.0 |
| `getMany` and `list` in one tape whose documents share shapes, in place of a host call for each; cells and texts prefetched; reads told apart only near their limit | 2.5, 2.0, 2.1, 2.6 | 3.0, 2.2, 2.2, 2.7 |
| And the oldest job resumes first | 2.8, 2.1, 2.2, 2.6 | 3.2, 2.2, 2.4, 2.3 |

We expected the last to keep a job's documents in the processor's caches, and it shows no gain in time. It stays because a few jobs then finish and let go of their documents
before all have half. Eviction now looks at 2,000 cells between two rounds, not 20,000; that was not measured alone.

**The generator was part of the tail.** The burst and the other spaces' posts shared its threads and connections, and the others were sent up to 50 ms late. They are now apart.

**New memory.** The stalls of about 9 ms are the host's: the test VM reports free pages to it after two seconds. A small program timed the first touch of 200 huge pages
at 9 ms each (median; 21 at p90) after a pause of 6 s, and at 0.1 ms just after they had been freed. So a thread need not guess where the allocator goes next. It can touch
any pages and free them, since the kernel hands those out first. That is the `spare-pages` thread.

| | Without it | With it |
|---|---|---|
| `tidewell` at 14,000 a second, for 7 s while caches fill: ms spent clearing pages, on threads that events wait for | 1,360 | 220 |
| The same on all threads | 1,470 | 2,750 |
| Commit p99, ms; cores used | 79; 8.2 | 71; 8.35 |

It doubles the work of clearing, since it also touches pages that other processes get. That is one run each.

## Where it stands

With the machine's other work paused, three bursts in one run each. "Before" is the p99 of the 2 s ahead of each burst.

| | Drained in, s | Others' p99 before → during, ms |
|---|---|---|
| Without `spare-pages` | 2.82, 2.48, 2.79 | 91 → 103, 14 → 74, 15 → 26 |
| With it | 2.69, 2.60, 2.69 | 14 → 86, 16 → 24, 12 → 25 |
| An earlier build, beside five processes that touched 32 MiB ten times a second; two bursts | 2.24, 2.58 | 30 → 23, 12 → 22 |

A cluster's first burst is the worst, and its first second most of all. In it, five gateways take 8,000 connections and a store fills its block cache. In a profile of one, threads still spent
50 to 350 ms each clearing pages, so memory then grows faster than one thread can touch it. Smaller buffers for each connection, or a reserve that is touched without
pause, would be next. The burst's thread is flat: by estimate a third guest, a fifth the sandbox's host side, a fifth the scheduler. A fifth of the documents that it parses are for runs that block and start again.

With stores and executors in one process, three nodes on six shared cores drained it in 2.9 s beside 3,000 events a second, whose p99 went from 26 to 37 ms, and in 2.3 s beside 200. That is one run each,
and misses the later target of 1.5 s. The space's one lane is the limit, and its profile is flat: 20% guest, 15% executor, 14% the sandbox's host side, 11% RocksDB, 9% store, and no function over about 3%.

Cold handlers have since [left the lane](scouts.md), which meets that target.

## A first event's documents

A first event paid one round trip to open its space, and another for its first document. The opening now also asks for *likely reads*: the store looks up what the
derived values of the first pending event's program last read, four documents and 64 KiB at most. Changes from before the opening never reach the cache, so they count only if the space is still at their snapshot's seq.

Every second opening went without them, in one run of `tidewell` at 60 events a second on the busy machine. Medians from the grant's arrival to the first wave, in ms:

| | Events | Without | With |
|---|---|---|---|
| Counter | 365 | 2.7 | 2.0 |
| Inbox | 259 | 3.5 | 2.9 |
| Approval, which has no derived value | 151 | 7.1 | 7.1 |
| All | 775 | 3.2 | 2.5 |

A handler's first wait asks for the same documents, so they also come together with missing code. Reasoned about and not built:

- Loading every string of a config or payload as an id. It would suit the benchmark's programs, and few others.
- Granting the lease before the acceptance commits. An epoch that has not committed can be given out twice.
