# Effects in bulk

A space's [holder drained its outbox](outbox.md). It runs ahead of the log, so it had first to ask whether a row had committed,
and an effect waited for 2.9 commits. Each pair of spaces cost a call, each trim a call and an edit, and a space with nothing but a
bounce to send needed a lease. In the main job, 0.4 effects come with each event, and nearly all are between two spaces that have
never met. So each also read a counter and a mark that did not exist.

Each pair of figures is from two clusters of three nodes that ran at the same time, on four cores each of a loaded machine, at a third
of the full size. Totals of such a pair differ by about 3% for no reason. Options marked *reasoned* were not built.

## The leader drains

| Question | Chosen | Against it |
|---|---|---|
| When does a row leave? | Its call is made as its entry is sealed, and waits at the leader's output gate. | On the news of the commit (*reasoned*): that wakes the lane, and the call then waits for the next tick. |
| How many calls for a pair? | Any number. The last acknowledgement counts for all before it. | One, as before: a busy pair waits for up to two more commits. |
| What if anything goes wrong? | The pair falls behind, and is sent from the store, one delivery at a time. | Keeping rows to send again (*reasoned*): a second path, beside the one that a new leader needs anyway. |
| What shares a call? | A source shard's lane, for a target shard's lane. An answer says how many lanes its node has. | One call for a shard (*reasoned*): its receiver would decode it and wake the other lanes. |
| Where is memory bounded? | For each target shard, since that is what falls silent. | For each space, as before: eight silent targets held up its others. |
| When is a row deleted? | With its space's next write, or after a second. | An edit for each space every 500 ms, as before. |

A trim no longer writes the counter's row. The first row that is left says how far an outbox has got, so a new leader seeks from
target to target among the rows, where a holder scanned the counters of all that the space had ever had.

| By itself | µs an event, before | After | Median effect over median commit, before | After |
|---|---|---|---|---|
| `tidewell`, 8,000/s, saturated | 403 | 405 | 136 / 54 ms = 2.5 | 222 / 92 = 2.4 |
| `tidewell`, 6,000/s | 511 | 515 | 70 / 27 = 2.6 | 60 / 27 = 2.2 |
| `counter`, 9,000/s | 319 | 304 | 52 / 20 = 2.6 | 44 / 21 = 2.1 |
| `projects`, 800/s | 2,967 | 2,802 | 20 / 9.2 = 2.1 | 11 / 6.2 = 1.8 |

The guess was that the main job would save CPU too, and it saves none that can be measured. Its messages fell from 0.89 to 0.75 an
event, which means that few calls have company: a tick's effects spread over all pairs of shards and lanes.

| CPU ms in `shapes`, three runs, with all changes of this page | Before | After |
|---|---|---|
| 2,000 effects of one run, to one space | 113, 113, 99 | 87, 74, 89 |
| The same, each to its own space | 490, 447, 577 | 460, 507, 617 |
| A job of 30 pages of 1,000 that sends itself the next | 1,607, 1,200, 1,697 | 1,430, 1,013, 1,303 |

The third of each had separate executors. The later build also answers a miss within its run, and has leaner write buffers.

## No read for a new partner

| Option | Verdict |
|---|---|
| Cache the rows, as before | Knows nothing of a row that does not exist. |
| Load all of a space's rows at once (*reasoned*) | 9,000 rows for each of thousands of spaces, just after each election. |
| Write marks blindly on a first try (*reasoned*) | A restored target would no longer notice the effects that it has lost. |
| List partners' hashes, 64 for each read that finds nothing | Chosen. A space with only old partners never pays for a list. |

In a profile of `tidewell`, looking up counters and marks fell from 12.4 to 1.3 µs an event. The totals do not show it:
404 without the list and 404 with it, then 420 and 431, 467 and 485, and 472 and 492. In the last three the sockets' threads, which it does
not touch, were dearer by as large a share, and a flat profile of the last has no function that grew by more than 1 µs. So the gain rests on the
profile alone, and wants a quiet machine.
At the very start of a run, when each space begins its two lists, the look-ups still take 4% of the lanes' time.

A partner that is listed, and whose row has left the cache, still costs a read. The main job has 81 million pairs, so after some hours
that is the usual case again. A space that stays in use now gives up its rows, and then its list, when the cache is full.

## Sends within a space

Such a row is delivered in the edit that makes it, by the rule that takes any delivery, so it keeps its id and its order, and is never
stored. The [earlier objection](outbox.md#effects-within-a-space) was to running it at the holder, before its sender is judged.

It was not enough that the mark stands at the row before. That row may have arrived and still be stored, and the numbers that are
stored would then have a hole, which a trim would count. So none is taken at once while the leader has any for the space under way.

`projects` took 2,246 µs without this and 2,236 with it, and 18.2 and 17.7 KB between nodes. Only its timers send within a space.
The budget of 256 in 50 ms is a guess, at about a fifth of a lane. A space that has passed it, and then never pauses for two
commits, stays on the path through the outbox.

## For each pair of spaces, or of shards

The other way is in commit 1537d544. It numbers calls for each pair of shards' lanes, and writes one counter and one mark for a call,
and none for an effect.

| µs an event | Pairs of spaces | Pairs of shards |
|---|---|---|
| `tidewell`, 7,000/s | 433 | 429 |
| The same, on each other's cores | 453 | 445 |
| `projects`, 1,200/s | 2,193 | 2,174 |

That is its best case, since it is right only while nothing fails. It reads no link back after an election, and cannot divide one at a
split, go on after a lost call, or pass a full target. Nor can it notice a restore, or bring effects in a backup to other shards.
Each of these needs state for pairs of spaces again. So those stay, at 1 to 2% more CPU, which is within the noise, and two small rows for each pair, kept for good.

## Planted faults

| Fault | Simulator: first seed that fails | Tests of the shard |
|---|---|---|
| The list misses a partner | 2 | fail |
| A short answer counts as taken | 9 | fail |
| Calls pass the gate before the commit | 16. With the audit's rule for numbers 5, and 7 of the first 30 | |
| A call without an answer counts as taken | None of 82, then 16 | pass, then fail |
| A send to its own space ignores earlier rows and the mark | None of 42, then 0 | fail |
| The same, if the earlier rows have arrived | None of 42 | fail |
| A new leader sends new rows before it has listed the old | None of 42 | fail |

No seed had kept a target silent for long enough, or sent itself 256 events. The simulator now draws both limits.

## What it costs, and what is left

- The leader reads an outbox from its own disk alone. A holder's load went on to the other copies, and now [another copy must first take the lead](bugs/bad-block-among-partners.md).
- Rows of pairs that are behind are read on the lane, for up to 128 pairs or 1 MiB a round.
- No feed names a row, so the simulator's audit cannot tie it to a seq. It demands that no other row ever has the number of one that has left.

| µs for an effect, in a profile with stacks cut at 8 KB | |
|---|---|
| Numbering and writing the row | 5.7 |
| Gathering, and making the call | 5.3 |
| The target's edit | 13.6 |
| The answer | 4.9 |
| The trim | 1.4 |

That is 12 µs for an event of the main job, without the log, the sockets and the handler. Encoding its five rows and one message
would take about 3 (*reasoned*). The target's edit is the largest part, and is that of any event.
