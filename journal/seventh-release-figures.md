# The seventh release's figures

[Performance](../docs/performance.md) has the command and today's table, and [thirty minutes on six](thirty-minutes-on-six.md) the runs on separate machines. This is what they leave out. Times are in ms.
The build is `6826ba33`, with a fresh profile. Later code changes only the judging of cancels and a module's namespace. Every answer of every run was right.

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| Within the limits for thirty minutes | 50,000 a second | Five windows of six, in one run | **Missed** |
| Stalls that the store causes itself | None | None for the disk. Three of queues, [while a lane was full](#why-the-last-ones-were-last). | The wave of merges is gone |
| CPU for an event | 0.8 times 0.6.0, over twelve minutes | 0.91 over five and a half. Compaction's part still grows. | **Missed** |
| An aged cluster | At most 15% dearer | 21%, on one node | **Missed** |
| `counter`, `hot`, `projects`, `packages`, `cold` | None a tenth worse | 0.97, 0.86, 0.95, 0.86 and 0.93 times, by the medians | Met, in small runs |

**Not run:** three runs of twelve minutes in turn, the baseline `feab656e`, 0.6.0 for thirty minutes on one machine, and three aged nodes.

## Where the time goes in thirty minutes

Three nodes of four cores took 50,000 events a second, in six stages of five minutes, each after 2 s of warm-up. They shared one disk, on a virtual machine with 32 Intel Xeon cores whose host withheld nothing.
**The other 16 cores were not idle.** They ran builds, fault tests and other benchmarks, which shared caches and perhaps physical cores with the nodes.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Commit p50, p90 | 14, 21 | 17, 26 | 22, 33 | 14, 22 | 14, 23 | 20, 30 |
| **Its p99** | 30 | 40 | **71** | 32 | 35 | 39 |
| Its p99.9 | 50 | 224 | 350 | 55 | 251 | 84 |
| **The effects' p99** | 52 | 70 | **111** | 57 | 61 | 70 |
| Missed, of 15 million | 0 | 3,352 | 0 | 0 | 0 | 0 |
| Seconds with a p99 over 50 | 8 | 20 | 63 | 11 | 10 | 27 |
| µs an event, against [a roofline](event-roofline.md) of 100 | 158 | 169 | 190 | 164 | 167 | 186 |
| Lanes | 84 | 86 | 99 | 82 | 82 | 94 |
| Compaction | 23 | 31 | 38 | 34 | 37 | 44 |
| Write-back | 14 | 14 | 15 | 14 | 13 | 14 |
| Clients, Raft, log and links | 34 | 35 | 35 | 33 | 33 | 33 |
| A node's compaction in 10 s, in cores: median, most | 0.46, 0.53 | 0.54, 0.63 | 0.67, 0.79 | 0.59, 0.70 | 0.64, 0.80 | 0.76, 0.89 |
| Share of the cores, %: computing | 56 | 61 | 69 | 58 | 59 | 67 |
| Sending, and the rest of the kernel | 9 | 10 | 10 | 10 | 10 | 10 |
| Waiting for the disk | 4 | 3 | 3 | 3 | 3 | 3 |
| Idle | 31 | 26 | 18 | 29 | 28 | 20 |

An event wrote 8.8 KB to the disk at first, and 10.0 at the end. No node passed 1,495 MiB. No bare log ran beside it, so the waits have no measured limit. The typical event waits for one tick, of up to 15 ms.

### Why the last ones were last

- **One lane is full.** In 15 of the 16 seconds with a p99 over 230, the busiest lane ran or waited for a core for 84 to 100% of the time. We take it for the lane of the most popular space: spaces go to lanes by their hashes, so that one has a tenth of all events on top of its share.
  All misses came in two such seconds, and the history has a stall of queues and a handover there.
- **The host's speed.** Lanes do not get dearer with age here: they took 82 µs in the fourth and fifth window. In the third they took 99, while a simulator, a build and the ageing of another node ran on the other cores. We take that for the cause of the miss, but did not run it again on a quiet machine.
- **The shared disk** had a few seconds, in which the cores waited three times as long for it as usual.

### What stands in the way

| | The measurement | What would bear on it |
|---|---|---|
| The busiest lane | Above | Moving a lane's other spaces away from a popular one. Not built: the write buffers and a shard's leader are divided by the same hash. |
| Compaction grows | From 23 to 44 µs, and it was still rising. So a run of hours would hold less. | [More runs for keys and outcomes](even-merges.md#the-work-itself). Not built. |
| The lanes' flat profile | A fifth fewer instructions [in the executor](executor-steps.md) gave 2% of a lane, or 6 to 9 with a full cache, and an eighth fewer [in the leader](the-leaders-share.md) 2 to 3% | Less code and data for an event to touch. Nobody found a large piece. |

## In turn with 0.6.0

The builds ran in turn, three times each, at 40,000 events a second for 330 s, on 32 AMD EPYC cores with nothing else to do. The host withheld 5 s of CPU time from the first run, and under 2 from the others.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Within the limits | None | The second and third |
| Commit p99; p99.9 | 126, 55, 69; 288, 201, 173 | 54, 26, 26; 136, 67, 32 |
| Seconds with a p99 over 50 | 60, 22, 26 | 37, 2, 1 |
| Stalls for the disk | 3, 3, 3 | None |
| µs an event | 202, 199, 199 | 180, 183, 181 |
| Lanes | 115, 116, 114 | 98, 99, 97 |
| Compaction | 22, 21, 22 | **25, 26, 25** |
| Raft | 17, 16, 16 | 14, 14, 14 |
| Write-back | 14, 13, 13 | 12, 13, 12 |

The first run of each build had slow seconds from its first minute on, which we did not trace.

**What the fixes before the speed work cost: nothing that shows.** `143326a9` and `f8561793` ran in turn in the same way, for 90 s. An event took 195, 188 and 189 µs before, and 194, 186 and 188 after. The p99 was 64, 32 and 71, and 39, 60 and 83.

Each change's own gain is in [even merges](even-merges.md), [one filter of keys](one-filter-of-keys.md), [cheaper reads](cheaper-reads.md), [the executor's steps](executor-steps.md), [the leader's share](the-leaders-share.md), [a run's steps](fewer-steps-in-a-run.md), [an entry's way](an-entrys-way.md) and [watchers' rounds](watchers-rounds.md).

## An aged node

One node with `--memory 3GiB` shared four cores with its generator, at 8,000 events a second, with [the method](an-aged-cluster.md#method) of the earlier runs. Each row is one run of three stages of 50 s, beside the long run above.

| | µs an event | Of them on lanes | Commit p99 |
|---|---|---|---|
| New | 161, 144, 143 | 112, 94, 102 | 9, 6, 7 |
| With 100 million keys | 187, 175, 180 | 151, 138, 133 | 9, 8, 8 |

That is 21% for the event, but **37% for the lanes:** the new node was still compacting its load, and the aged one hardly compacted at all. So a lasting run would show more than 21%. [What is left](one-filter-of-keys.md#what-stands-in-the-way) is mostly reads of marks and documents.

## The other workloads

Three nodes had one core each and their data in memory, beside the long run. The builds ran in turn, for 5 to 10 s. Cells are µs an event.

| Workload, events a second | 0.6.0 | 0.7.0 |
|---|---|---|
| `counter --scale 0.1`, 8,000 | 144, 146, 144 | 140, 140, 131 |
| `hot`, 5,000 | 85, 87, 67 | 65, 73, 93 |
| `projects --scale 0.1`, 700 | 1,263, 1,359, 1,482 | 1,159, 1,356, 1,297 |
| `packages --scale 0.1`, 500 | 1,430, 1,683, 1,709 | 1,476, 1,391, 1,453 |
| `cold --others 2 --doc-scale 0.02`: seconds until the burst is answered | 3.6, 3.7, 3.6 | 2.7, 3.4, 4.4 |

The ranges of all but `counter` overlap, so they show no loss and hardly a gain.

## Tried and dropped

**A shorter tick on crowded cores.** A trial from halfway through this work switched the longest period between 15 and 10 ms every 7 s, at 50,000 a second for 75 s, three times on a disk and three in memory. Leaving out one run whose host withheld much:

| Period | The median second's p99 | Seconds over 50, of about 190 | The main threads' µs an event |
|---|---|---|---|
| 15 | 38, 35, 39, 37, 35 | 15 | 164, 166, 160, 178, 166 |
| 10 | 32, 27, 31, 28, 29 | 16 | 170, 170, 166, 174, 164 |

Good seconds get better, and bad ones, which decide the limits, do not. Those had a full lane, or logs that waited for the shared disk: 26 of the 31 were in the runs on the disk. The run that was left out missed 133,000 events, once compaction had begun beside the theft.

**The binary's code on huge pages,** once more, on the Xeon: lanes took 179 µs against 180, side by side. A walk over 8,000 pages took 18 ns a step with huge pages and 19 without, so this host too maps the machine by small ones.

**A profile for the libraries** was not built. Rust from other crates has about 7% of the samples, so it could give 1 or 2% at most.

## Checks

| Check | Result |
|---|---|
| A tester of the changes to storage, with kills, wiped disks, splits, restores, tiny memory, full disks and 0.6.0 | No find. Its stores held at most 250 MB. |
| A tester of the sandbox, the executor and watches | [One small regression](bugs/a-module-had-two-namespaces.md), fixed |
| 3,000 new seeds | Two failed, each with [a late cancel that counted](bugs/a-fallen-clock-lets-late-cancels-count.md) beside a wrong clock. With the narrower allowance, 270002516 passes and 270000361 still fails. |

## Wrong guesses

- That the look-ups by name were the lanes' cost. They were 2,500 of the executor's 57,000 instructions.
- That even merges would be cheaper ones. They begin sooner, so short runs now show more compaction than 0.6.0's did.
