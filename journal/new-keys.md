# No read for a new key

## The problem

Nearly every idempotency key is new, and proving that took a look into the pending writes, the buffers and the files, for each
period. Leaving the look-up out had saved 7.6% of all CPU in a trial, and [it grows with the files](keys-by-age.md). The roofline is
one hash and one miss of the processor's cache, about 0.3 µs.

**Now 0.3% of keys are read. In runs of half a minute, whose files are few, that saved between nothing and 3.8% of all CPU.
No cluster was run with a day's keys. A key and its outcome are still two rows, and keys beyond the budget are read one by one.**
The filters for each period have since become [one for each space](one-filter-of-keys.md).

## Options

Only the chosen ones were built.

| For any key | |
|---|---|
| One filter for each shard | It is of no use until a new leader has read all of the shard's keys, and fits as a whole or not at all. |
| One for each space and period, read anew when outgrown | The fewest bits, but it scans while nothing has failed. |
| **One for each space and period, which grows by parts of twice the size** | It goes with its period, a new period's is whole from the start, and a full budget costs only some spaces theirs. 16 to 32 bits a key. |

| For UUIDv7 keys | |
|---|---|
| The latest time, in the header | One client that is a second ahead makes all others' keys be read. |
| That, and the latest time of each user | A user has several clients, and users are without number. |
| **That, and filters of the keys above the mark that the leader found, by their own times** | A filter holds 30 s and goes a minute later, which raises the leader's mark. A clock that is ahead hurts nobody until the next failover. |

Filters take up to half of the leaders' quarter of a store's memory, and rows keep what they leave. So nothing was added to `--memory`.
For a `both` node that is a sixteenth of it. By default, three of them hold about half an hour of 40,000 keys a second. UUIDv7 keys need 2 minutes' worth at most.

## Why no used key is taken for new

- A period is read unless something rules the key out. All that is in memory begins empty with a leadership, which a split ends too.
- No rule tells the filters anything. `Edit::finish` goes through the edit's writes, so restores and deletions are covered unasked.
- A row whose time is not known voids the mark. The header's default is "void", so formats 2 and 3 needed no code.
  Keys of format 1 are always read.
- Adding to a filter consumes it, and gives it back only if the key is in. Filling gives the filter up first, and puts it back after the scan.

| Planted fault | Tests of the shard that failed | Of 16 seeds |
|---|---|---|
| A filter is trusted while it fills | 4 | 11 |
| The header's mark is not raised | 2 | 5 |
| Recent keys are forgotten | 1 | 3 |
| A key written behind the filling is left out | 1 | 2 |
| A failed filling leaves an empty, whole filter | 2 | not run |
| A restore keeps the saved mark | 1 | not run |
| A recent filter goes without raising the mark | 1 | not run |
| A key from the far future or of unknown time does not void the mark | 1 | not run |

The simulator's clients had no UUIDv7 keys. Now two in three are, unless the seed's clocks jump. 150 seeds pass.

## Measurements

Three `both` nodes. Each pair ran at the same time, once, on a shared machine at load averages of 90 to 150. That moved an event's CPU
by more than the change did, so the last column is the one to go by: the share of all samples that lanes spent in RocksDB, buffers, pending writes and filters.
Most of what is left there is presumably for documents. The budget was cut, or the filters switched off, by a throw-away change.

| Workload and rate | Compared | µs an event | Reading |
|---|---|---|---|
| `tidewell`, 8,000, 265,000 documents | Before, after | 387 (fell behind), 399 | 8.7%, 4.9% |
| `tidewell`, 3,000, 256 MiB | Off, on | 620, 610 | 7.8%, 6.7% |
| `tidewell`, 7,000, 149,000 documents | Budget used up, on | 449, 458 | 7.6%, 7.6% |
| `tidewell`, 3,000, 256 MiB | Off, budget used up | 727, 723 | 5.8%, 6.1% |
| `projects`, 500 | Off, on | 2,797, 2,781 | 2.2%, 2.2% |

`key_reads` counted 0.26% of the keys of `tidewell`, and 0.15% of those of `projects`, where four in five are UUIDv7s.

**After a failover**, with 1,350 spaces and 77,000 keys, the survivors read 13% of all keys in the first 3 s, and then 6, 2.5, 1.4 and 0.9%.
A filter gets one step of 256 rows for two reads that it would have saved, and a lane takes one step in 10 ms for each shard.
So a space that is idle costs nothing. What that does to p99 is not known: with and without filters it was seconds, even before the fault.

**Not built: reading a round's keys in one batch.** A small program asked RocksDB alone for absent keys in five periods, among 5.8 million,
with eight newer files. One by one, a key took 15.5 µs, and 12.8 in batches of 32. For 256 it was 17.8 against 13.6.
That is a sixth, beyond the budget only, for a new call through every layer of views and a second place that says "new".

## One row for key and outcome

Not built. A repeat comes with a digest, and a look-up with a seq, and neither follows from the other.

| Option | |
|---|---|
| By digest, with the digest in the event's id | Every id grows by 16 bytes, in answers and in each row that holds one. |
| By id, with an index in memory | Beyond the budget and after a failover, each new key is a scan. |
| By digest, with a row from id to digest | Two rows again, and larger. |
| One row of outcomes for a wave | `tidewell` writes 1.6 headers for 1.5 outcomes, so a wave mostly has one. Each look-up becomes a seek in every period, which no Bloom filter spares. |

A trial without either row had saved only 1.8%. What was done is to shorten an outcome's key, which no longer has its own space's name or leading
zeros. By count, that is 5 to 7 bytes for a post in a shard's first era, and about 20 for an effect. Its CPU was not measured.
The price is that an id without an outcome is looked for under the old key too.

## What is left

The filters take 0.6% of all CPU, about 2.5 µs an event: 0.8 to ask their parts, 0.5 to find the space's, 0.4 to tidy, and the rest mostly to add.
Keeping them with the space's resident would save two searches of a map, but evict them with it.

## Wrong guesses

- That a space's mark could begin with its first key. An outcome had often opened the period by then, which left it unmarked for six hours.
- That a short run would show the trial's 7.6%. While few files hold keys, a read costs little more than a filter.
