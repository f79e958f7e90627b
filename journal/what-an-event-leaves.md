# What an event leaves, and idle pairs of spaces

Two aims were set: 40 B on each copy for an event's day, in one row for its key and outcome, and no rows for pairs of spaces that are idle.
**Both are missed. An event still leaves 78 B in 2.4 rows, and each pair keeps two rows.** Neither layout was built, since the figures below show that each gains too little or weakens a promise.

## Keys and outcomes

### Method

A script laid out 60,000 events of the main workload in one busy space as RocksDB does: blocks of 8 KiB, shared prefixes, eight bytes of trailer, and a filter of 10 bits.
For today's rows it gives 36.0 B a key and 26.7 an outcome, where real files of the last level had 36 and 28. Cells are bytes for each client's event.

| Rows | Plain | LZ4, as today | zstd 3 |
|---|---|---|---|
| Keys | 48.2 | 36.0 | 32.2 |
| Posts' outcomes | 68.4 | 26.7 | 16.1 |
| Effects' outcomes, 0.4 an event | 28.3 | 14.9 | 10.6 |
| Key and outcome in one row, by digest | 92.1 | 56.1 | 46.3 |
| The same, with a digest of 12 bytes and a request's hash of 4 | 84.2 | 47.4 | 37.5 |
| An index from id to digest, 16 events a row | 5.3 | 4.6 | 4.4 |
| Posts' outcomes, 16 a row | 46.4 | 21.8 | 12.8 |

### Options

A repeat comes with a key and a look-up with an id, so one row needs a way from one to the other.

| Layout | Rows | LZ4 | zstd | Price |
|---|---|---|---|---|
| **Today** | 2.4 | 77.6 | 58.9 | |
| One row by digest, and the index, gathered in the header | 1.5 | 75.6 | 61.3 | The header grows by what the outcome's key took in the log. A look-up by id is two seeks in each period. |
| One row by digest, and the id's five random bytes mixed with the digest | 1.4 | 71.0 | 56.9 | A list of leaderships for each space and period. A cause no longer follows from its effect's id. |
| Outcomes in pages | 1.5 at rest | 72.7 | 55.6 | Each outcome rewrites its page, which is about 180 B more between nodes. |
| The second, with the shorter hashes | 1.4 | 62.3 | 48.1 | A key that is reused for another request goes unnoticed once in 2^32. |

**Merging saves little, since rows in the order of digests compress worse than those in the order of seqs.** Even the last layout misses 40 B.
No layout can reach it: the two hashes are 24 B, the workload's results hold 4 random bytes for each of 1.4 runs, and seqs, senders and filters take about 11 more.

In time, [a trial with neither row](new-keys.md#one-row-for-key-and-outcome) saved 1.8% of all CPU. Merging would remove the cheaper of the two.

**The step that pays is zstd for the periods' last level: 59 B, with no change of rows.** RocksDB is built without it, and 0.5.0 could not read such files, so it has to wait for `finalize`. It is not built.

Rows already go by age in whole files, on [a clock that no jump shortens](keys-by-age.md).

## Idle pairs

A source keeps a counter for each target, and a target a mark for each source. For 81 million pairs that is about 3 GB in all on each set of copies, which a day's keys exceed fifty times.
The dearer part is that an effect reads both from the engine once they have left the leader's memory.

### The model

An exhaustive search of one pair with three effects. Any message can be late or repeated, and either side can once go back to a snapshot. It looks for an effect that is applied twice,
and for one that is lost without its source being told, as it is today after a target's rollback. The largest search had 4,413 states.

| Rule | No fault | The source goes back | The target goes back |
|---|---|---|---|
| **Keep both rows** | Sound | Sound | Sound |
| Drop a mark by age | Doubled | Doubled | Doubled, and lost untold |
| The source drops its counter once all is delivered, and then asks the target to drop the mark | Doubled | Doubled | Doubled, and lost untold |
| The same, but numbers rise over a whole leadership, and the target keeps a floor for each leadership | Sound | Sound | **Lost untold** |

- A late copy of a pair's first row is enough to break the second and third. So a sender can always resend, unless something of the mark stays.
- The floor is that something, and it stops every double. But the counter has a second job. A row names the one before it, and only so does a target that has gone back see what it lacks.
  The shortest failure: the target takes an effect, the source forgets the pair, the target goes back, and it takes the next effect as the pair's first.
- A count for each pair of shards could show that effects were lost, but not whose. Backups hold spaces and not shards, so floors and counts would have to be split by space again.

So dropping the rows would end the report of lost effects, and they stay. What was done instead is to [keep three times as many in the same memory](rules-in-place.md).

## Deltas

None return to the log: a delta is [lost with its base](bugs/edits-are-lost-with-their-base.md), and no rule of the store can rule that out. Only a link, whose two ends hold the same recent values in memory, can use them safely.
