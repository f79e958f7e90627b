# Deleting and listing spaces

**Problem.** A team with 500 tenants could neither see nor erase them. Erasing must break no promise to other spaces, and cost the event path nothing.
Nothing here was benchmarked; the choices were made by reading the code and by the tests.

## Deletion

| Option | Verdict |
|---|---|
| A generation in every key, so that deleting is one write | Needs a new key format and a migration of every row. |
| One range deletion in the log | A leader's pending layers know only puts and deletes, and marks and outbox rows lie among the rows that must go. |
| **Steps of 2,000 deletes, behind a stage in the header** | Chosen. The cursor is in memory only: a new leader starts again, and finds less. |

The first plan drained the outbox and then erased. But a holder that drains would also run the queue. So the rows go first, with no lease,
and the ordinary holder then finds a space that is nothing but an outbox.

- "The outbox is empty" is no test of completion, since each effect that arrives adds a bounce. Making senders wait instead would deadlock two
  spaces that are deleted together. Each outbox counter keeps the last number of the former tenant, and completion waits for those.
- The same number finds late replies. A bounce named its letter already, and a reply now does too.
- An effect that was accepted but not handled would have left its sender waiting for ever. It bounces as it is erased.
- A call names the seq that its gateway saw, and the tombstone keeps the client's key, so that no repeat deletes the next tenant.

## Freeing the disk

Deleting rows freed nothing: tombstones are small, and compaction starts at 16 files, which a quiet store may never write. A hint in the log would have had to
pass through every layer of the replica. Instead the engine notes which spaces shrank in a file, and compacts those that have next to nothing left.
It must first let go of its previous snapshot, which an idle store did only at its next write.

## Tokens

Only the leader knows of a deletion, so a call carries its token's `iat`. A wrapper around the request was dropped: admission
matches on the kind of request, and would silently have let users' posts pass. `iat` has whole seconds, so a deletion completes only
once the next second has begun. A first draft signed with the second rounded up, as for `exp`, which let a token from just before the deletion through.
Watchers share one state, so the shared topic is dated by its own start, and each user's token is checked after its first update.

## The list

Scanning headers would block a lane for as long as the shard is large. Each lane keeps its spaces' names in order, changed only when one comes,
goes, or begins or ceases to fail. It gives its best page, and only the merged page is measured, on reader threads.
The estimate behind the size limit could not serve as the size: it is absent below 1 MiB and counts overwritten bytes.

## A nearly full disk

Measuring only the leader's disk would protect one copy in three, since a follower must store whatever commits. So each store warns the leaders of its shards
five times a second, and a warning lapses by itself: nothing is stored, and no message says that the trouble is over. The price is that one
full follower now stops new data, where it used to exit and leave a majority. Accepted events still run, since failing them would store more than it saves.

## The tombstone in 0.4.0

A tombstone keeps a deleted space's counters, its deletions' keys and the names of the spaces that it exchanged effects with,
so seqs go on rising, no id recurs and no effect is applied twice. A hash of each idempotency key stays for the retention: a repeat under a
random UUID gets 404, and any other key is free for the next tenant. A deletion waits for the HTTP attempts that are under way, and
replies to its effects are dropped, however late. See `store/rules/deletion.rs`.

A store writes a deletion out within five minutes. It then compacts if the documents of emptied spaces take a hundredth of its data, and at least 4 MiB.
That waits for earlier reads, such as an export, and for the end of [a bad file](../docs/data-folder.md#a-bad-file). After a restart it also needs room on the disk.
Other erased rows stay in its files until an ordinary compaction, and in [the log](state-engine.md#the-logs-size-in-040) until its files are used again.

## A listing's figures, in full

| Figure | Meaning |
|---|---|
| `bytes` | All its rows on one copy, uncompressed. Above 2,000 rows or 2 MiB it is the last count, and a listing asks for a new one once a sixteenth as much has been written. |
| `failures` | Its listed failures, its derived values that hold an error, and for each index the documents that it has [failed on](../docs/indexes.md#reading). |
| `failedQueries` | [Failed queries](../docs/usage.md#usage), up to 15 s late, of the last 16 programs that had any. A program's are forgotten when it is deployed, or an hour after its last. They make a space failing too. |
| `eventsPerSecond` | Handled events, over the last several seconds. It starts from 0 with a new leader. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**A store's data folder: deleted spaces**

A store begins to free the disk of deleted spaces within five minutes, or 30 s if it is nearly full, once their documents together are a hundredth of its data and at least 4 MiB. That waits for earlier reads, such as an export, and for the repair of a bad file. Otherwise the bytes stay until an ordinary compaction, and in the log until its files are reused.

**Listing and deleting spaces: listing**

A space is listed from its first write until it is deleted. Its size is that of one copy, uncompressed. A large space is counted when it is listed, and until that ends shows its last count, or what has been counted so far. Its failures include derived values that hold an error, and documents that an index has failed on. Failed queries are forgotten after a quiet hour, or when their program is deployed. Listing gets 503 while any shard is unavailable.

**Listing and deleting spaces: deleting**

From its start, users' tokens get 401, watches end, and effects from other spaces, new or still unhandled, fail as `undeliverable`. Replies to its own are dropped, however late. Until it is done, only `GET S` and `GET S/queue` work. Effects that the space had already sent are delivered first, so a full or closed target holds it up. It also waits for the end of an HTTP attempt under way. The data stays in backups, in [change feeds](../docs/change-feeds.md#what-it-costs) for as long as they keep changes, and [for a while](../docs/data-folder.md#deleted-spaces) in the stores' files. Its [usage](../docs/usage.md#usage), with its programs' names, stays until it expires.
