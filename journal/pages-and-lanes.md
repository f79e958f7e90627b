# Pages, and the length of a round

Removing instructions from an event had [gained little](one-edit.md), and the same code was far cheaper in a loop. So we suspected cold caches,
missed address translations and page faults. **Longer rounds on fewer lanes took about a fifth off an event near the peak.
Work on pages gained about 2%, and was removed again.** The aim of 160 µs when saturated **was missed**.

## Method

Three nodes shared eight vCPUs of an EPYC VM whose other cores were overloaded. Builds had no LTO. The workload was `tidewell --scale 0.33 --doc-scale 0.01`
with shared connections. 26,000 events a second is there what 39,000 is on twelve cores. The disk was stalled by other work, so **the data lay in memory,
and no run was long enough to compact.** A real disk will make the tails longer. Every run that finished had all answers right.

## Results

Each row is one run of 10 or 15 s at 26,000 a second. The first two show the noise.

| Build | `--threads` | µs an event | Lanes | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 6 | 262 | 164 | 13 | 49 |
| The same | 6 | 277 | 179 | 20 | 86 |
| The heap keeps and prepares its pages | 6 | 277 | 180 | 24 | **294** |
| The same, with three lanes and other threads as before | 6 | 212 | 122 | 8 | 22 |
| The heap's pages, and the code's | 6 | 270 | 176 | 19 | **185** |
| The same | 3 | 227 | 138 | 16 | 40 |
| Those, and the longer period | 6 | 246 | 154 | 21 | 62 |
| The same | 3 | 213 | 128 | 16 | 40 |

What was kept is the last row without the pages: **214 µs, with a p50 of 16 ms and a p99 of 36**, in one run. Offered 48,000 a second for 6 s, the old build completed 38,600 at 202 µs, that of the
last row 42,400 at 185, and that of the row before it **34,100 at 231**. The generator was out of connections in all three.

Two single nodes also ran at the same time, each on four cores, with `--scale 0.2`. Cells are before, and then with the pages of heap and code.

| Events a second | Lanes, µs | p99, ms | Peak, MiB |
|---|---|---|---|
| 14,000 | 116 → 110 | 18 → 15 | 853 → 947 |
| The same, with the sides swapped | 117 → 117 | 22 → 21 | 867 → 921 |
| Saturated at 24,700, and with the longer period | 113 → 112 | | 1,030 → 1,160 |

Other workloads ran once in such pairs, with three nodes on four cores. Cells are before, and then with all changes.

| Workload, events a second | µs an event | p50, ms | p99, ms |
|---|---|---|---|
| `hot`, 12,000 | 97 → 95 | 3.5 → 3.9 | 23 → 16 |
| `counter --scale 0.1`, 14,000 | 234 → 184 | 6.7 → 8.4 | 29 → 32 |
| `projects --scale 0.2`, 2,000 | 1,532 → 1,296 | 5.8 → 8.3 | 27 → 36 |

## Switched within one run

A throw-away build changed settings while it ran, so that the machine's drift cancels. First one node in turn had the setting for half a second, at 16,000 a second.
Cells are its lanes' time over that of the other two nodes, in four cycles.

| Setting | Ratio | |
|---|---|---|
| None | 1.26, 1.03, 0.97, 0.99 | The first cycle had a backlog. |
| The binary's code on huge pages | 0.82, 0.95, 0.94, 0.90 | Flattered: see below. |
| The guest's first 2 MiB on a huge page | 0.98, 1.02, 1.05, 1.04 | |
| Both | 0.96, 0.96, 0.89, 0.75 | |
| All accepts before all runs | 1.02, 1.03, 1.00, 0.98 | Verdicts were not made a phase of their own. |

Then all nodes had each setting for a second, six times, at 20,000 a second. These are medians of µs for an event.

| Setting | Lanes | With Raft, log and sockets | Lanes' wait for a core |
|---|---|---|---|
| None: a period of about 4.5 ms | 188 | 293 | 132 |
| 4 ms | 193 | 289 | 203 |
| 10 ms | 155 | 241 | 47 |
| 16 ms | 147 | 216 | 55 |
| Lanes under `SCHED_BATCH` | 185 | 282 | 130 |
| Lanes at nice 5 | 185 | 292 | 160 |
| Each lane pinned to a core | 189 | 289 | 171 |

At 24,000 a second the old build's lanes waited 314 µs for a core for each 179 that they ran, and the Raft and log threads 89 for about 50.
So we take the kernel's run queue for most of the tail. Single slow events were not traced.

## What was kept

**The period.** A node knew only its own CPU time, so each of three took the machine for two thirds idle. It now reads how busy its cores are.
A floor that follows its own work alone would slow clients that wait for each answer on a machine with cores to spare. Nodes of one role keep
the old rule, since their events wait for several ticks. The simulator's nodes never see crowded cores.

**Lanes.** `cluster up` gave each node twice its share of the cores. A node of both roles now gets one share, so a round has twice the events.
One node can then no longer use what the others leave. Nodes on machines of their own are not affected.

## What was removed

The code is in 344367b0.

**The heap** was meant to be on huge pages, but 20 to 30% of what was resident was not. A trace of `madvise` and mimalloc's source showed two causes. When part of a range
that it means to give back is in use again, it gives back the rest in pieces of 64 KiB. And it gives back the tail of a large block that is resized in place.
With both avoided while a node was busy, about 10% was on small pages. While the heap grew, clearing new pages was 13% of the busy samples, on
the lanes, the Raft thread and the sockets. So the allowance's thread had the allocator's next chunks filled beforehand. Unlike [`spare-pages`](cold-start.md), it touched each page once.
This cost about 100 MiB. **By itself it showed no gain,** and its one run had the worst tail of all.

**The code** was copied to huge pages once a node was busy. That seemed to save 7% when switched within a run, but the pairs show 0 to 5%. Switching it off had left a copy on
small pages, which is probably worse than the mapped file that a node starts with. The copy also hides all names from `perf`.
`MADV_COLLAPSE` on the file worked too, and keeps them. But it needs a recent kernel, and a binary aligned to 2 MiB, which takes nine bits from its random address.

## Not done

Huge pages for the guest's compiled code were not tried. Reads still fetch all cold rows of the header, and `fire_timers` still makes two scans. No fault was planted,
as no answer depends on these changes.

## Wrong guesses

- That first touches and split huge pages, being so plain in a profile, were the tail. Two seconds of a later profile had under 1% in clearing pages.
- That the guest's memory would gain from a huge page, or a round from phases.
- That the kernel's scheduler could be talked into longer stints. Only more work for each waking helped.
