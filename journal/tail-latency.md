# Where an event waits

## The problem

`counter` on nine cores completed 35,000 events a second, but kept its p99 under 50 ms only up to 15,000 or 20,000.
Good seconds alternated with seconds of over 100 ms, and the median was 16 ms although a sync takes half of one.
**The causes were found and the tail is shorter, but 35,000 within the limits has not been shown.**

## Method

A throw-away probe stamped one space in eight at each hand-over between threads. It also recorded each round of the
`store`, `log` and `handlers` threads, with its CPU time, its wait for a core and its page faults. A second process read
every thread's `schedstat` and the disk's counters ten times a second.

The machine was a 32-vCPU virtual one whose other cores and one disk were busy with builds and other benchmarks. An
event cost 250 to 330 µs of CPU there, against 200 on a quiet one, and the same code differed from run to run by more
than most changes did. So settings were switched **within one run**, every 1.1 s in random order. Compare only within a
table. Each comparison is one run, unless it says otherwise.

## What was found

Uniform `counter` at 30,000 a second, before any change. Milliseconds, without HTTP:

| Step | Median | Mean of the slowest 2% |
|---|---|---|
| Four hops: post, feed, wave, reply | 1.2–1.6 each | 5–13 each |
| Three inboxes | 0.7–1.0 each | 4–16 each |
| Two commits | 10 each | 67 each |
| From the feed to the wave: loads, the wave before, the run | 1.2 | 96 |
| All | 32 | 294 |

1. **A commit took twenty syncs' time.** Its append and its answer each waited for the paced writer, and each of its four
   visits to a store's thread waited for a whole round of calls.
2. **The bad seconds were write-back and compaction**, on all three copies at once. In half-seconds without them a commit
   took 7 ms and the p99 was 35. With write-back, every two seconds, 17–19 and 100–120. With compaction too, up to 60 and 415.
   They took up to 3.7 of the 9 cores.
3. **Reading a new file back held up the log.** Its syncs took 0.3–0.5 ms while the file was written, and 2–6 ms on
   average, at worst about 20, while it was read.
4. **Threads waited for a core while other cores were idle.** With 1.3 cores idle, 3.5 threads on average were runnable and
   not running. A store's long rounds were half work and half that wait. Linux searches less for an idle core when the
   cores that share a cache are busy, as the other 23 were; that this is the reason is a guess.

## What was kept

**Gather once.** A busy store lets calls gather for 0.1 ms for each 1,000 a second, at most 4 ms, and its log syncs no more
often. What a round sends leaves at once, in one write to each peer. Only single messages are still paced.

**Raft's inputs pass calls**, before a round and after each 32 of them. At 26,000 a second a commit took 4.9 ms, against
6.8 with whole rounds.

| 30,000 a second | Gap between rounds, ms | Between syncs | p50 | p90 | p99 | Threads waiting for a core |
|---|---|---|---|---|---|---|
| First run | 1.5 | none | 30 | 57 | 92 | 4.2 |
| | 1.5 | 1.5 | 30 | 56 | 106 | 4.1 |
| | 2.5 | 2.5 | 27 | 44 | 67 | 3.7 |
| Second run | 2.5 | 2.5 | 30 | 56 | 100 | 3.9 |
| | 4 | 4 | 30 | 44 | 62 | 3.3 |

Near the peak, longer gaps cost nothing at the median and shorten the tail, since fewer threads wake. Below it they do
cost: at 24,000, in consecutive stretches, the median was 16 ms with no gap and 21 with 2–3 ms, which saved about 4% of the CPU.

**Background work rests.** Write-back and compaction work for 1 ms and rest for up to 5. The rests shrink to nothing as the
next buffer fills, or as compaction's debt grows, so a bulk load gets none. Compaction is reached through a filter that keeps
every row. With rests of up to 3 ms, background work stayed under about 2.3 cores, and half-seconds with write-back alone had a p99
near 30 ms at 26,000 a second. Doubling the rests took the median from 30 to 25 ms at 30,000, partly by putting work off
into the other settings' turns. The price is more files in the first level while it is compacted. Each store also draws its own
flush size, so that the copies drift apart; that was not measured alone.

**No lock is held across a wake-up or an encoding.** In a profile of context switches, a tenth of those of `store` and
`handlers` came from waking a reader with its queue locked: the reader took the store's core, and each then waited for the other.
The gain was not measured alone.

**A quiet node's thread writes its own sockets.** At 100 events a second that spared the stores' `sockets` threads a third of
their switches, and each hop about 0.03 ms. Under load it moved 5% of a core onto each `store` thread, so a busy node does not.

## Results

Without the probe, for 8 to 11 s after 6 to 14 s of warm-up, so mostly without a compaction. These are all such runs of the
final code. It also holds other work on the stores' and executors' CPU, which the old code lacks.

| Code | `counter`, offered | p50, ms | p99, ms | Within the limits |
|---|---|---|---|---|
| Before | uniform, 25,000 | 21 | 121 | 0 of 1 |
| After | uniform, 25,000 | 49†, 17, 19 | 158†, 31, 41 | 2 of 3 |
| | uniform, 30,000 | 149†, 36 | 429†, 100 | 0 of 2 |
| | uniform, 35,000 | 216† | 13% missed† | 0 of 1 |
| | Zipf, 30,000 | 19 | 34 | 1 of 1 |
| | Zipf, 35,000 | 140† | 519† | 0 of 1 |
| | uniform, 5,000, a tenth of the spaces | 7.6† | 17† | 1 of 1 |

† In the same two minutes, beside the test suite and the simulator, and with CPU time stolen by the host.

## Tried and dropped

| Attempt | Outcome |
|---|---|
| `SCHED_IDLE` for background threads | Without rests, they fell behind even with a core idle. With rests, p50 18 against 18 ms and p99 110 against 65. |
| `SCHED_BATCH` for `store` and `handlers` | Better in one run (p90 47 against 78), no different in the next (40 against 37). |
| Slices of 0.1 ms for `log` and `sockets` | No gain in two runs. |
| Real-time priority, to see what an ideal scheduler would give | A third of the waiting and a p99 of 74 against 205, but a median of 40 against 30. It needs privileges. |
| A core of its own for each `store` thread | The best of its run: p50 17 and p99 35, against 30 and 205, though with half the background work in its turns. A node cannot know which cores are its own, so this is for operators. |
| 8 or 12 entries in flight, not 4 | No difference. |
| Pacing executors' waves as before | No clear difference in three runs. |
| Reading a new file back in pieces of 256 KiB, without read-ahead | Syncs stayed at 0.4 ms, but 48 MiB took 36 ms of CPU against 3. It is read by the kernel again, with rests, and syncs still wait up to 11 ms. |
| Log files that are written in advance, or direct I/O | Three writers at once: 480–570 µs a sync as it is, 470–510 overwriting, 450–520 direct. Not built. |

## An idle cluster

One event into a space that no executor holds took 4.6 ms without HTTP: 1.2 and 1.0 for the commits, 1.6 for opening the
space, loading and running, and 0.7 for seven hand-overs. A sync is 0.5 of each commit. Before, a quiet machine gave 3.7 to 4.0
with HTTP. This busy one now gives 4.4 over 51 events, so **3 ms has not been shown**.

An idle node's CPU is its wake-ups, at 100 to 170 µs each here. A store whose groups are quiet now sleeps until its next
heartbeat, unless a timer or a waiting client is due, and a handler thread until its next timer. Signs of life do not wake the
store's thread, a node's connections tick together, and an empty answer waits 300 ms for a real one. The last three took
stores from 2.7–3.4% of a core (under `perf`) to 1.2–1.7%, and from 170–230 wake-ups a second to 100–170. Three seconds after a load,
stores used 1.5–2.2%. Executors use 0.6–0.7%.

## Wrong guesses

- That syncs were slow behind the engine's writes. It was the read that followed them.
- That priorities would do. Five kinds were tried. What mattered was how much background work ran at once.
- That a shorter gap is always faster. It was first cut from 3 to 1.5 ms on one noisy comparison, and then raised again.
- That page faults or growing tables made the long rounds. The ten longest had at most 73 faults.

## What is left

None of this was built.

- **CPU.** Above about 85% of the cores nothing here helps, and the `store` threads are the first to fill.
- **Write-back's own cost** rose from 15 to 20–37 µs an event over these runs, and within one as the first level filled.
  Rests, more files to search and other changes to the engine were not told apart.
- **Feeding an event before its acceptance commits** would take one of the two commits off the path, about 1.2 ms when idle. An
  executor would then have to discard what a deposed leader showed it, and let nothing that rests on it out.
- **Deleting a compaction's inputs** coincided with stalls of all logs for up to 50 ms, on a disk mounted with `discard`.
  RocksDB can pace deletions, but its Rust binding does not offer that.
