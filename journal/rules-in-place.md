# The rules' roofline, and rules that run in place

The leader's side of an event was to become much cheaper. **It runs a fifth fewer instructions and under half the allocations, but no gain showed in a cluster.**
There the rules take about 14% of a lane before and after, against a roofline of 2. Most of that is waiting for code, which this change hardly touched.

## Method

`cargo run --release --example event_cost` plays one lane of the main workload against the real rules, with no engine, log or sandbox: 750 spaces by Zipf, 30 programs each, keyed posts,
waves, and effects through the courier. It makes the same calls each time. Counts are from callgrind, with first-level caches of 32 KiB and a last of 1 MiB, without LTO.
They include the system's allocator and the example's own counting, which took about 11,000 instructions before the change and take 6,000 now.

The cluster's profiles are of three nodes with two cores each, at 9,000 events a second, on a machine at load averages of 80 to 100. They have 17,000 and 28,000 samples of lanes, with call stacks.

## The roofline

A client's event is 1.4 events, 1.25 visits to a space and 0.4 effects. That makes 2.8 rules: a post, 0.4 deliveries and 1.4 waves.

| For a client's event | Roofline | Before | Now | The roofline is |
|---|---|---|---|---|
| Names hashed for a look-up | 5 | 65 | 48 | 1.8 spaces, 1.4 programs, 0.8 partners and one filter of keys |
| Allocations | 3 | 32.7 | 14.1 | 1.4 events, and the row, cause and call of each effect |
| Rows; their bytes | 8.8; 1,300 | The same | The same | [Fixed by the format](what-an-event-leaves.md) |
| Instructions | 6,000 | 51,400 | 41,600 | 300 to encode a row, 1,000 for the key's two hashes, and 800 for a rule |
| Misses of the last cache, for data | 12 | 37 | 40 | Four lines for a space, and one for a program, a partner and a key |
| Misses of the first cache, for data | 60 | 810 | 600 | Those, and the rows' bytes twice |
| **Misses of the first cache, for code** | 300 | 2,910 | 2,640 | 20 KB, once |
| µs in a loop, best of three | 2.5 | 9.7 | 7.9 | |
| µs in the cluster | 5 | 31 | 36 | |

The last row is of two runs in which a whole lane took 218 and 239 µs, so it shows no change either way.

## A lane's time outside the sandbox and the executor

| % of lanes | Before, 10 to 20 s into the load | After, 40 to 58 s |
|---|---|---|
| The rules | 14.1 | 14.9 |
| Loading documents from the engine | 8.6 | 4.3 |
| Reading and listing partners' rows | 3.0 | 5.7 |
| Packing the log's entries | 2.4 | 2.9 |
| Pending writes | 2.2 | 2.7 |
| Following trails | 1.7 | 2.5 |
| The drain and the courier | 1.7 | 2.1 |
| Passing messages within the lane | 1.4 | 1.5 |
| Chores of each tick | 1.3 | 0.6 |
| Admission | 1.0 | 1.0 |

Listing partners, which a space does once for each leader, was 3.2 of those 5.7. In a third profile it was 0.1 and loads were 9.7, with a new compaction and another seed, and we did not find out which of the two did that. No function of the rules has over 1%.

## What was changed

| Change | Its own gain, in the example unless it says otherwise |
|---|---|
| An edit changes its space's header in place, and yields into memory that the shard keeps. Open edits lie in one list, and find their spaces by number. An event is shared and never copied. An outcome's key is written without being built first. | With the next row: 19 allocations fewer, and copying fell from 5,560 instructions to 3,690 |
| Rows are encoded without a call of `memcpy` for each byte | The header's own encoder fell from 526 instructions to 254 |
| Partners' rows lie packed side by side, in one table with their list | The cache fell from 44 to 22 MiB, of which programs have about 10. So it holds three times as many partners. |
| Filters of keys are tidied once in 10 s, in place of 400 spaces a second for each shard and lane | 0.7% of a lane, in the profiles |
| The packer keeps its buffers, and clears a table of half the size | Packing fell from 2.9% of a lane to 2.0, in one later profile. There, pending writes fell from 2.7 to 2.3 once their table of spaces began at its usual size. |

The first two were built together, and are told apart only by function.

## What is left, term by term

| Term | µs, about | What would help |
|---|---|---|
| Fetching code. Each rule runs once through 60 KB, twice the first cache, so nearly every instruction comes from further out: there is a miss for each 16. In a cluster the sandbox has also emptied the second cache in between. | 15 to 20 | Fewer checks on the way, of which no single one is large. A profile-guided build makes the path shorter and straighter. |
| Instructions | 5 | A tenth are look-ups by name in admission, leases, filters, flows and trims. Those outlive a space's place in the cache, so one record for all would need two kinds of eviction. |
| Data that trails do not fetch | 5 to 10 | Fewer lines: a resident space has about 25. |

The first and last are inferences, since the machine has no hardware counters.

## Not built

- **Plain calls between holder and leader, without feeds and replies.** Building and finding those takes 0.8% of a lane. A wave can bring events, so its answer would still need a feed.
- **A batch of all of a space's rules in a round.** Most visits carry one event, and the header is written once already.

## Wrong guesses

- That the copies and allocations were the cost. Their code and data are warm, so a fifth of the instructions took only a tenth of the misses along.
- That the time in a loop says much. It varied from 8 to 16 µs with the machine's load, and the first pair of runs showed no gain at all.
