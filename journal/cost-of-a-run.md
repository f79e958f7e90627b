# The cost of a run

The aim was to bring the sandbox to about 0.4 of its cost, with the same isolation, clean state, limits and preemption.
**It came to about 0.85 on `tidewell`, and 0.74 on `projects`.** Only handlers that change a few elements of a long array gained more than was asked.

## Method

All figures are from a 32-core EPYC VM without hardware counters, at loads of 100 to 180.

- **In the cluster**, builds ran at the same time under `perf`. The measure is the sandbox's samples (guest, host and wasmtime) for each 100 in the nodes' other
  Rust and C++ code. It leaves out the allocator, copying and the kernel. Two copies of one build differed by up to 19%.
- **In a loop**, a throw-away harness ran the benchmarks' programs. Each figure is µs at the second percentile, in the best of three to six executions.

## Results

| In the cluster | Before | After |
|---|---|---|
| `tidewell --scale 0.2`, saturated on four cores | 28.8, which is 63 µs an event | 24.1, or 54 µs |
| `tidewell` at 2,500 a second on shared cores, twice | 28.1, 26.8 | 24.7, 22.5 |
| `projects --scale 0.2` at 2,000 a second on four cores | 54.2 | 39.9 |

The whole event of `projects` went from 1,579 to 1,488 µs. That of `tidewell` showed no gain: 366 and 369.

| In a loop | Before | After |
|---|---|---|
| `tidewell`'s three handlers and two derived values together, among 1,000 sources | 46 | 40 |
| The same, with 2 MiB of other data touched before each handler | 50 | 43 |
| Moving a card in a board of 4 KB; of 200 KB | 40; 934 | 22; 111 |
| Reading each of 800 cards of 250 bytes | 459 | **509** |
| Reading each of 600 notes of 84 bytes | 160 | 134 |
| Filing an issue, with four questions to indexes | 52 | 35 |
| One document's entry in an index | 9.3 | 6.1 |

## Each change

Each row compares with the one above. Few of the differences in the cluster are beyond its noise.

| Commit | Change | Gain |
|---|---|---|
| 373f36e2 | Calls answered in place, and no system calls | `tidewell` 26.4 to 22.0 |
| 33cdfd60 | The guest's memory laid out anew | `tidewell` 22.0 to 22.7, so none; `projects` 46.8 to 42.7 with the first |
| 86be851a | Lazy elements | `projects` 42.7 to 40.2. These three gave only 30.4 to 29.5 on `tidewell` at 10,000 a second. |
| 14ae9b8c | Short cuts in the interpreter and in `indexes.js` | The 4 KB board 31 to 23 µs, an issue 43 to 35, an entry 8.4 to 6.8; none for `tidewell` |
| 099e0309 | Cold blocks moved away | The five runs 37.3 to 36.0 µs, and 42.0 to 39.0 with other data touched; in the cluster 19.8 and 16.6 to 17.0 and 17.3. This was measured with the zeroing of a module's freed blocks. |

**Calls.** A read left its question in a mailbox, switched fibers twice and put a future on the heap. Now the runner lends the host to the run for a step, through a
pointer that a guard takes back. That is new `unsafe`. The import is synchronous. A call that blocks tells the guest to call a second import, which suspends, and then to ask again.

**System calls.** Any run over 100 µs, which cold caches make common, read the thread's CPU clock and had `mincore` search 7 MiB of stack. Now a step under 500 µs goes by the wall.
For 100 ms after a longer one, the clock is read before steps too. A long step that nobody expected may count as 500 µs, so a run can gain one slice. A step is charged at most 500 µs
for time off its core, where it was 1 ms. A stack is measured only when another machine comes back on top of it. Two exceptions remain: a run that pauses after 100 µs, and one that long in a module over 48 KiB.

**Layout.** Small blocks came from an arena for each size. They are now cut in a row from a nursery of 256 KiB. Built-in names have no reference counts, and the table of shapes holds only
shared ones. A run of `tidewell` marks 33 to 62 cards. Its snapshots stayed at 5 to 7 KB. We had guessed that this would be the largest gain.

**Lazy elements.** [Views](documents-in-the-sandbox.md) left arrays out, as the engine has no lazy slots. An object in a long array is now an empty exotic object that turns ordinary on first use.
We had feared having to check every fast path. But each gives up at a class that it does not know, and only three places use a shape without asking. Each opening takes as many
neighbours as the run has opened so far, up to 8 KiB. A full scan pays about 60 ns more for each element. That was 29% for those of 84 bytes, so objects under 128 are built at once (d6a12748).

**Cold blocks.** Cranelift lays blocks out in the order of the source, error paths and all. The build now rehearses one handler, which is none of the benchmarks', and hints that the blocks which it missed are cold.

## What failed

| Attempt | Outcome |
|---|---|
| No epoch checks at all, as a bound on any cheaper preemption | Within the noise on the five runs, and 2 to 18% on the others. Not pursued. |
| Cranelift without optimisation, since it hoists constants out of the interpreter's loop and spills them | Up to 25% slower. |
| `-Os`, which leaves 60% of the code | 6 to 30% slower in a loop; 24.8 against 23.6 in the cluster. |
| Widening arguments on the native stack, which Cranelift stores with four bytes and loads with eight | Those loads were among the hottest instructions, yet the five runs took 39.4 against 37.2 µs; 23.6 against 25.4 in the cluster. |
| Prefetching the cards that the last run marked | 20.6 to 23.6 in six runs, against 22.3 to 24.7 in four. Too close to keep. |

`wasm-opt` was not tried, nor handing a handler's document to its derived value without text between them.

## Planted faults

Three were planted together: listing an element's keys without opening it, leaving a freed element in the table, and casting numbers beyond 2^63. Each of the
three tests that are meant for them failed. The simulator ran 150 clean seeds on the real code, but has no marks inside the guest.

## What is left

Of `tidewell`'s 54 µs an event, the guest has 28: the interpreter 7, building values from tapes about 9, and a long tail. Resetting, restoring and undoing have 8, of which about half
is waiting for the base and the snapshot to come from memory. The rest of the host has 15, and wasmtime 3.

The same runs take about 21 µs in a loop, and 35 when the machine is busy, presumably as the core's other thread is. Emptying the data caches adds only a tenth. So we take the rest for cold code and
branch predictors. No function has over an eighth of the time. A large gain needs fewer runs, or runs back to back.
