# The budget of one event

35,000 events a second on nine cores leave 257 µs of CPU for each, and about 200 if queues are to stay short.
`tidewell`'s 25,000 on twelve leave 480. **Neither rate was reached within the latency limits.** This entry
says where the time goes, what was tried, and what is left.

## Method

Every figure is from `tidewell-lab bench` with default flags, with each thread's CPU time from
`/proc/PID/task/*/schedstat`, divided by client events. Two kinds of 32-core EPYC VM were used:

- A **shared** one, at load averages of 40 to 300, for `perf` profiles. Its latencies mean little. `nice` did
  nothing there, since Linux applies it only within a session's scheduling group.
- Two **quiet** ones, A and B, on which old and new code ran alternately, three times each, for 10 s after 8 to
  10 s of warm-up. B was about 10% slower on the same old code, so compare only within one.

That warm-up is too short for uniform `counter`: after 10 s at 35,000 a second, a third of events still load
their document. The runs are also shorter than a cycle of compaction, whose cost swings from 9 to 36 µs.

## The budget

`counter`, uniform. A client event is 1.3 runs and about 8 rows on each of three copies. The parts are shares
of one profile of a saturated cluster on the shared machine (with jemalloc), scaled to the 200 µs measured on A.

| Part | Budget, µs | Found | Measured alone |
|---|---|---|---|
| HTTP | 20 | 25 | 15 |
| Transport: TLS, system calls, decoding feeds, waves and replies | 15 | 19 | |
| Store rules: accept, wave, outbox | 15 | 23 | 6–9 |
| Raft, and encoding what the store sends | 10 | 20 | |
| Log, three copies | 5 | 4 | |
| Apply, three copies | 10 | 5 | |
| Write-back, three copies | 15 | 16 | |
| Compaction, three copies | 15 | 18 | |
| Loads | 5 | 5 | |
| Scheduler: feed, wave, outbox | 15 | 27 | |
| Sandbox | 30 | 32 | 25 a run |
| Unassigned | | 6 | |
| **All** | **155** | **200** | |

The kernel's 19% is spread over these rows. The profile is flat. Copying is about 10% and the allocator 7 to
9%. The rest is mostly functions that touch a space's state first, so presumably misses of the CPU's caches:
an event finds its space, program, document and snapshot cold, which no part measured alone had shown.

## Results

By thread, in µs an event, on A. The old code is the baseline, offered 35,000 a second and saturated.
`c04c5a9` was offered 48,000, in a second stage, so its documents were loaded and the baseline's were not all.

| | Completed a second | Handlers | Sockets | Store | Log | Readers | Write-back and flush | Compaction |
|---|---|---|---|---|---|---|---|---|
| Baseline | 33,700–36,400 | 74–85 | 54–59 | 53–57 | 3–4 | 6–7 | 37–38 | 11–15 |
| `c04c5a9` | 42,200–44,900 | 47–51 | 45–47 | 46–50 | 3–4 | under 2 | 20–21 | 32–36 |

Like for like, with the ranges of three runs:

| Machine | Workload, offered | Code | Completed | Commit p50, ms | Commit p99, ms |
|---|---|---|---|---|---|
| A | `counter`, 35,000 | baseline | 33,700–36,400 | 1,270–2,507 | 1,870–3,090 |
| A | | `c04c5a9` | 35,500–35,800 | 36–52 | 294–455 |
| B | `counter`, 28,000 | baseline | 25,300–30,100 | 815–2,173 | 1,616–2,939 |
| B | | `47a94fb` | 27,900–28,100 | 56–72 | 332–399 |
| B | `counter`, 35,000 | baseline | 30,700–33,000 | 1,599–2,449 | 2,339–3,344 |
| B | | `47a94fb` | 35,100–35,700 | 179–294 | 507–864 |
| B | `counter --zipf`, 35,000 | `47a94fb` | 34,100–34,800 | 87–101 | 638, 711, missed |
| B | `tidewell --doc-scale 0.05`, 18,000 | `47a94fb` | 17,900–18,000 | 25 | 73–110 |
| B | the same, 25,000 | `47a94fb` | 23,300–24,100 | 73–118 | missed: 4–6% refused |

Saturated, `tidewell` costs about 460 µs: handlers 152, sockets 105, store 97, compaction 53, write-back 27,
readers 15, log 12. Loading it at that size takes 31 s, and `counter` 8.5 s. Loading was not tuned.

On B, a small idle cluster's stores used 1.2–2.0% of a core and its executors 0.5–1.0%. At 100 events a second
a commit took 3.1–3.5 ms at the median, against a target of 3. Neither was tuned. On the shared machine a
third of the idle profile was switching threads: a store wakes every 10 ms, and so does a handler thread that
holds a lease.

## Attempts

They were measured together, except where a thread's own time tells them apart.

| Change | Why | Outcome |
|---|---|---|
| The write buffer as an append-only list with hash chains | Its tree was 6% of all CPU. | `Buffer::write` fell to 1.6%. A first version, with a tree of spaces and linked lists, still took 4%; indexing each batch in short loops of its own did the rest. |
| A full buffer becomes one file that RocksDB ingests | Memtables and their flush took 38 µs. | 13–21 µs. On B, with compaction, 42–44 against 64–72. |
| Compacting the first level at 8 files, not 4, and leaving a small database uncompressed | LZ4 was a quarter of compaction. | Not told apart. |
| Keeping idle sandbox machines up to the paused runs' budget, not 64 | Under a backlog each load made and unmapped a machine: a quarter of handlers' time was in the kernel, which kept the backlog going. | 5% in the kernel. On B at 28,000, handlers take 88 µs against 99–125. The machines stay in memory after a burst. |
| Readers that wake one another, in place of a channel | Its receivers spun and yielded: two fifths of their CPU. | A ninth of the switches on the shared machine. No gain in CPU on the quiet ones. |
| A busy node writes to each peer once in 1–2 ms; four entries in flight, not 16; fewer threads | At 15,000 a second the cluster used 8.1 of 9 cores. | 6.3, on the shared machine. It adds up to 2 ms to each of a commit's eight hops, under load only. |
| Lower priority for compaction and write-back | All three copies compact at the same moment. | No visible gain in p99. Not measured alone. |
| jemalloc | mimalloc's free lists were 7–9%. | 6.7% with RocksDB's allocations. Not kept. |

**Ingesting** had been ruled out, because RocksDB does not order an ingested file against unlogged memtables.
With nothing in memtables that cannot arise. One file has to hold all tables to be atomic, so they now share a
key space. RocksDB does not slow ingestion when compaction is behind, so the engine waits at 24 files, and
leaders hold back new work before the buffers are full.

**Expiry** with `--retention 8s`, at 10,000 a second on the shared machine, took 2.3% of the profile, on the
store's thread.

## The stores' share, a second time

`tidewell --doc-scale 0.02` at 20,000 a second, for 20 s just after loading, on 12 cores of the shared machine that
nothing else was pinned to. One run each, in µs an event for all three copies. The handlers' code was the same in the
first three, so their column shows the noise. Compaction comes round about twice a minute, so its figure depends
on what the window caught. [The full-size run](full-size.md) has figures over ten minutes.

| Code | Store | of it, RocksDB | Write-back | Compaction | KB written | Handlers |
|---|---|---|---|---|---|---|
| `817f0e0` | 93 | 20 | 24 | 103 | 47 | 122 |
| Rows written straight into the entry; new files' filters in one piece | 81 | 13 | 28 | 92 | 41 | 133 |
| First level compacted at 16 files; write-back sorts by one word | 83 | 16 | 25 | 77 | 33 | 127 |
| It sorts by three words; other parts of the system changed too | 86 | | 25 | 38 | 29 | 132 |

| Change | Why | Outcome |
|---|---|---|
| An edit encodes into one vector, and a pending layer is the log entry itself with a hash index | Each of an event's 18 or so rows took two allocations and a place in a tree. | The store's thread without RocksDB went from 73 to 68 µs, in a run where other threads rose by 8%. |
| An unpartitioned filter and index in each new file | An event asks RocksDB for about two rows that are not there: its key, and a mark or outbox counter. Finding each file's partition cost more than asking it. | 20 µs became 13. Twice as many files took 3 back. |
| Compacting the first level at 16 files | See [the replays](full-size.md#compaction). | A quarter fewer bytes written. |
| Sorting a buffer by one, then three, words from where a space's keys differ | Sorting was a fifth of write-back. | No change: the time moved to the first touch of each key. Taken out again. |
| Dropping a used buffer's key lists on the write-back thread | Tens of thousands of frees at once on the store's thread. | Not measured alone. |
| Keeping shards' sizes until RocksDB's files change | Each was measured in every file five times a second, idle or not. | Not measured alone. |

What is left on the store's thread is mostly misses of the CPU's caches: copying entries into messages and buffers
(8 µs), filters (7), and indexing the buffer (6).

Reasoned about, and not built:

- **Trims on waves.** They already wait 500 ms for company, which by estimate makes them a tenth of a store's calls,
  and a quiet space has no wave to ride on.
- **A filter in memory over all idempotency keys.** At 25,000 a second, 64 MiB are full in half an hour of a day's retention.
- **A greatest key for each space**, above which a key is new. It serves only keys that rise, such as UUIDv7.
- **Keys and outcomes in files of their own.** They are a tenth of the bytes in a new file and under a third of its rows;
  rewritten documents are three fifths of the bytes. It needs a new stored format, and two files added as one.

[Write-back and compaction](write-back.md) goes on from here, with larger files and a cause of the bad seconds.

## The handlers' share

Under `tidewell` a client event is 2.6 runs, derived values included, and handler threads took 145 µs for it at 15,000 a second.
The aim was 90, and 40 for `counter`. **Neither was reached.** These runs had cores of their own, on a machine whose other half was
saturated, and two runs of one build differed by more than most changes are worth. So where it could be done, one executor of a
cluster ran the old code and the other the new, at the same time.

| | Old | New |
|---|---|---|
| `counter`, 25,000 a second, side by side: µs a client event | 80 | 55 |
| `tidewell`, 20,000 a second, side by side: µs a run (the new executor had the busier spaces, which flatters it) | 56 | 39 |
| `tidewell`, separate runs at 15,000 and 20,000: µs a client event | 145 | 110, 120 |

In the first two rows the new build still had the stack of freed blocks that is described below, and was not kept.

The first profile was flat: the guest 28%, the scheduler with its collections 21%, the sandbox's host side 17%, the allocator 10%, copying 9%, the kernel 9%.
In a loop, a handler and its derived value take 22 to 29 µs. The rest is touching things for the first time: one look-up in the table of
compiled programs costs over a microsecond of each event.

| Change | Outcome |
|---|---|
| [Smaller snapshots](clean-state.md#smaller-snapshots), undone by blocks | Kept. |
| A run's course in C; `ctx.config` as a plain property; known keys found without making a string; a run's first values left for the reset to free | Kept. The interpreter's share had fallen from 8.9% to 5.3–6.9% with the first of these. |
| Restarting a run that blocks early; code loaded once for a process, not once for each thread | Kept. |
| Spaces in a hash table, and prefetched whole when woken; a cell's readers inline | Kept. Not told apart. |
| The thread's CPU clock read at most once a millisecond for short runs | Kept. It was under 1%. |
| A stack of freed blocks for each thread, in front of mimalloc | The allocator's share fell from 11.4% to 7.0%. Side by side, handlers took 7% less in `counter` and 1% more in `tidewell`, and other threads the same: the misses mostly moved to the blocks' first use. Not worth 120 lines of `unsafe`. |
| Two handler threads in place of four | 3% more, side by side in `counter`. Not kept. |
| Rounds at least 3 ms apart, for larger batches | 2,130 against 2,170 ms a second, which is noise. Not kept. |

We had guessed that threads woke too often to keep their code in the processor's caches. That may hold at 5,000 a second, where a `counter` event
with its load cost 200 µs, but not at 15,000. What is left would take fewer dependent look-ups between a space and its snapshot, or fetching them for a whole batch at once. Neither was built.

### A second attempt

The aims were now 80 and 40 µs. **They were not reached: the gain is 7 to 9% for `tidewell`.** On the shared machine, which is slower than
the one above, handlers still take about 160 µs for a client event of `tidewell` at 14,000 a second, and 70 for `counter` at 25,000.

A log of one thread's rounds under `tidewell` at 16,000 a second showed 1,300 rounds a second. A round without a run took 63 µs, and each run added
about 28. So the same code costs 110 µs for a committed event at that rate, and 250 at 5,000 a second, where nearly every event has rounds of its own.
The guest was a fifth of the profile. One instruction was 8%: mimalloc reading the link in a free block.

| Change | Outcome |
|---|---|
| After each allocation, prefetch the next free block | Kept. That function and its caller fell from 2,320 samples to 910, of 30,000 on each side. |
| Prefetch a document's text, a program's config, the payload and the snapshot | Kept. Parsing fell from 1,480 samples to 850, and restoring from 1,000 to 760. Some of that moved to the prefetches. |
| Ask the process's cache of modules first, in place of the thread's table of code | Kept. 220 samples fewer there, 90 more in the cache. |
| All three, side by side with the old code, and again with the executors swapped | 57 against 61 µs a run, and 61 against 66. The new code had 6 and 9% more events, which flatters it. |
| Rounds at least 2 ms apart | 49 against 53 µs a run, with 18% more events. Within what that imbalance gives alone, and it costs latency. Not kept. |
| The epoch's ticker stays awake while runs keep starting, so that no runner has to wake it | Kept. Not measured alone. |

No function is now above 5% of the thread, and small ones that touch no cold data are slow too. We take that for misses on code and on page tables,
which prefetching data cannot reach; the test VM has no counters to confirm it. [Profile-guided builds](build-flags.md) gained little. Fetching the cells and programs of a whole
round together was reasoned about and not built: a round holds two or three events.

## Wrong guesses

- That a cheaper engine would be enough. It saved 25 µs of about 270 on B, and no other part is large.
- That the tail was background threads taking cores. Lowering their priority did not cure it.
- That the parts' own benchmarks would add up. Store rules cost three times as much in a cluster.

## What would close the gap

[At full size](full-size.md#the-second-run) an event costs 428 µs, of the 480 that twelve cores have, and queues stay short up to about
four fifths of them. So 25,000 a second within the limits needs a tenth to a quarter less, and less in bursts. [Compiler options](build-flags.md) do not
give it. None of the following is built, and the savings are estimates.

| Change | Acts on | Price |
|---|---|---|
| Feed an event before its acceptance commits, and commit both in one entry where they meet. A quiet cluster now [loads for it](idle.md) meanwhile. | One of two commits on each event's path: latency most of all, on [slow networks](fleet-runs.md) too | An executor must discard what a deposed leader showed it, and let nothing that rests on it out. |
| Keys and outcomes in files by age, dropped whole | Up to a third of the rows that compaction merges, about 20 µs | A new stored format. |
| A wave's reply that does not repeat its feed | A sixth of the messages, perhaps 15 µs | |
| Two `store` threads on a node | The first thread to fill, which turns each burst into a queue | Smaller batches. |
