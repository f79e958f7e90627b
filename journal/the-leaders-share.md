# The leader's share of a lane

An event was to become a fifth cheaper, and the leader's side of the lanes was one of the places to look. **Three steps took 2 to 3% off the lanes, which is 3 to 4 µs, or under 2% of an event.**
The rules run 14% fewer instructions, and miss the last cache 42% less often. No row could be left out. What remains is mostly the fetching of code.

## Method

All is from a shared VM with 32 Xeon cores, which others kept busy. Builds are optimised, without LTO or a profile, so **a release may gain less**: its compiler already removes some of what was cut.

- **Counts** are callgrind's, of `event_cost 20000`, with first-level caches of 32 and 48 KiB and a last of 2 MiB. About 7,000 of the instructions are the example's own, and the system's allocator. It has no lane, no admission of calls and no trails.
- **Profiles** have call stacks, and 9,000 to 19,000 samples of lanes. Three nodes shared two cores, with `tidewell --scale 0.13 --doc-scale 0.05` at 5,000 events a second. Shares under 0.2% are rough.
- **Timings** are of two clusters of three nodes, which ran at the same time on the same nine cores, with one seed and their data in memory. Each pair is one run of 10 to 20 s, and every answer was right.

## Where the time went

| % of a lane, before | |
|---|---|
| Judging waves | 10.9 |
| Accepting posts | 4.3 |
| Loading documents within a run | 4.6, of which RocksDB has 3.1 |
| Accepting effects; direct writes; usage | 2.2; 1.8; 0.2 |
| Sealing and packing | 2.8 |
| Sending, decoding and acknowledging effects | 2.4 |
| Following trails as a visit begins | 2.0 |
| Waking, and waking Raft's thread | 1.9 |
| Closing edits; chores; admission | 0.9; 0.7; 0.4 |

So the leader has about a third of a lane, or 45 µs, against [a roofline](rules-in-place.md#the-roofline) of 5 for its rules. A lane went to sleep 450 times a second while its node's log did 415 times, so rounds are as long as the tick allows.

## The rows that an event writes

A throw-away build counted the rows of every sealed layer, on three nodes at `--scale 0.15 --doc-scale 0.03`. The second run was offered 14,000 events a second on two cores, and missed 14% of them. Figures are for a client's event, with its 0.4 effects and 0.1 direct writes.

| Row | Rows | Bytes | Rows when overloaded | Why it stays |
|---|---|---|---|---|
| Documents | 2.37 | 1,474 | 2.30 | They are the work. |
| Derived values | 1.17 | 63 | 1.12 | A store answers reads of them without an executor. |
| Outcomes; keys | 1.40; 1.10 | 126; 71 | The same | [Joining them](what-an-event-leaves.md) gains little. |
| The header's hot row | 1.11 | 94 | 0.97 | It has the seq. A layer has it once for each space. |
| Outbox rows, and their deletions | 0.80 | 115 | The same | Write-back already drops a pair that no file has seen. |
| Counters; marks | 0.40; 0.40 | 25; 25 | The same | [They show a rollback](what-an-event-leaves.md#idle-pairs). |
| Change rows, and their deletions | 0.12 | 57 | 0.10 | A holder that missed a feed loads them. |
| Usage, with its part of the header | 0.03 | 5 | 0.02 | |
| Queue rows, and their deletions | Under 0.001 | | 0.04 | Even a late lane finishes 98 of 100 posts within their layer. |
| **All** | **8.9** | **2,054** | **8.6** | |

Only one join seemed possible, and it was *reasoned*, not built: a pair's newest outbox row could lie in its counter's row. That saves 0.4 rows of 8.9. But backups, restores, counts of size and the paths for damaged outboxes would all need a second place to look.

## What was changed

| Step | Instructions | Misses of the first cache: code; data | Of the last, reading | Allocations | A lane's µs, without and with |
|---|---|---|---|---|---|
| Before | 45,580 | 3,000; 238 | 19.6 | 15.2 | |
| 1. Less for each rule | 39,570 | 2,770; 177 | 13.5 | 11.6 | 226, 222; `projects` 911, 901 |
| 2. Less to fetch | | | | | 230, 230 |
| 3. Watchers; and with step 2 | 39,290 | 2,740; 174 | 11.4 | 11.6 | |

The last row also has that hour's other changes to the model's crate. Within a step, changes are told apart only by function.

| Step | Change | Its own gain |
|---|---|---|
| 1 | `BySpace` is a table that first tries the entry which it gave last, and a space's resident keeps a hint to its entry in each. The name in the entry decides, so no hint has to be withdrawn, and each table keeps its own eviction. Accounts and leases use it. | Hashing names fell from 1,050 instructions to 530. Closing edits fell from 0.9% of a lane to 0.8. |
| 1 | A program's entry in the leader's cache has the stream that was last asked for, and whether it accepts all senders. A post or effect then needs none of its row. | Misses of the last cache there fell from 4.0 to 1.5. It costs 32 B for each program. A program whose events alternate between streams pays one more look-up. |
| 1 | Documents and notes for traces are encoded from where they lie. An open edit keeps six fields of the old header, in place of a copy. A wave is not moved, and passes no triggers in a space that has none. | Copying fell from 3,990 instructions to 2,770. |
| 1 | A wave on its leader's lane gets its answer without a message. A lane finds its shards in a sorted list. | Not counted, since the example has no lane. |
| 2 | What few spaces need of the cache is boxed. | With step 3, two misses of the last cache. |
| 2 | The trails of a round's first visits, and of all targets of a delivery, are expected. | Following and expecting them as a visit begins took 2.0% of a lane before and 1.9 after, and within rules 0.3 and under 0.2. **That is within the noise.** |
| 2 | Admission's queue uses `BySpace`. | A call that waits hashes its line's name about three times in place of nine, by reading the code. Not timed. |
| 3 | A space's watchers are in its trail, and an id's one subscriber lies in the table. | With 7,800 watchers, matching writes fell from 1.6% of a lane to 1.0. |

All three together, against the same commit with them reverted:

| Workload, events a second | Lanes, µs | The event, µs |
|---|---|---|
| `tidewell --scale 0.4`, 16,000 | 130 → 126 | 235 → 235 |
| The same, with the sides swapped | 132 → 129 | 237 → 235 |
| `tidewell --scale 0.3`, 9,000, with 18,000 watchers | 195 → 189 | 403 → **405** |
| `counter --scale 0.3`, 14,000 | 123 → 119 | 250 → **254** |
| The same, with the sides swapped | 121 → 118 | 248 → 246 |
| `hot`, 8,000 | 36 → 35 | 127 → 126 |

The lanes gain in every pair, but the whole event's gain is lost among the other threads. In the two worse rows, the clients' and links' threads took 7 and 13 µs more. That did not recur for `counter`, and the other was not repeated.

## Tried and dropped

Twenty spaces in each stage in place of eight, on saturated lanes at 23,000 events a second: 113 µs either way.

## What stands in the way

- **Code.** A post still fetches 2,700 lines of it, 170 KB, for 11 misses of data. After these steps, no function of the store had 1% of a lane, and no instruction in one had 0.2%. A note for a trace is about 800 instructions, and takes 0.4 to 0.6 µs.
  Only a much shorter path would change that: one rule for post, run and wave, which [was tried once](one-edit.md) and gave wrong answers.
- **Look-ups by name** are about half as many, and not five. A post and its wave each find the resident, since the executor has no handle of the leader's.
- **Small layers.** A layer holds one lane's part of one shard, which was 3.6 events at 6,500 a second, and 8 when overloaded. So it also makes a call for nearly every effect: 0.25 for 0.4.
- **Loads** are RocksDB's, or the write buffer's.

## Wrong guesses

- That a late lane writes many queue rows.
- That hashing names was dear. The samples there were mostly a load that waited for earlier stores, into a layer's cold memory, to drain. So were those of several atomic counts. That is our reading of the instructions, since the VM has no counters.
