# Every stored row, in format 4

[The manual](../docs/storage-format.md) has the outline. This is the whole layout. The code is in `crates/store/src/format/`.

## Keys

```
hash (8) | space name | 0x00 | tag (1) | the row's own key
```

The hash is XXH3-64 of the space's name. It comes first so that a shard is one key range of each table
and a split moves no data. The name follows because hashes may collide. Numbers in keys are 8 bytes,
big-endian. Names end with a zero byte. Document ids come last and are not terminated.

An event id is `0x00 | seq | leadership` for a local event, and `source | target | number | leadership` for an effect. A leadership
is 5 random bytes. Ids from format 1 have none.

Pending events, outbox rows, delayed sends, HTTP requests, failures and outcomes end with a cause, if any is known: the parent's id, the root's if that is another, the user and the `traceparent`. Where that is only a post of the effect's own source and leadership, an outbox row or outcome has just its seq. Those of earlier formats have none.

## Rows

Every row is one byte of format version, now `4`, and then a [postcard](https://postcard.jamesmunns.com)
encoding of its type. JSON is kept as compact text. Only secrets are encrypted, so protect
a store's data folder as you would a database's.

A secret is four bytes that name its key, and its value under AES-256-SIV with the space's name as associated data. BLAKE3 derives
the key and its name from the cluster's secret. The header says whether all of a space's secrets are under one key, and which.
A leader rewrites those that are under its old key, or in plain text as in format 1.

| Table | Tag | Own key | Row | Deleted |
|---|---|---|---|---|
| Spaces | none | none | The [header](#the-header)'s hot row: seq, epoch, lease, last wave's fate, counts and floors of events, changes, stale marks and the outbox, last log line, age clock, the barrier (its side, whether it is closed, when it was last crossed and which wave first saw all skipping commits), bytes written lately, how far its last two leaders had checked their time, the latest time of a UUIDv7 key, and which cold rows it has | never |
| Spaces | 1 | none | Life: whether it is in use, last seq without a tenant, last deletion with the tenant that follows it, the restore that has closed it, era, last leap, last rollback, the era in which it last asked its targets | when empty |
| Spaces | 2 | none | Setup: counts of programs that derive and that have triggers, whether it has had a gap, the key of its secrets, whether it has injected faults | when empty |
| Spaces | 3 | none | Expiry: oldest and newest period, oldest stamp of format 1 and of webhooks, how far back its keys reach, whether writes are noted or rows `a` and `b` await a sweep | when empty |
| Spaces | 4 | none | Schedule: count, floor and last number of timers, the stopwatch of held ones, the seq of its first timer with a key; floor and last number of schedules, and when one last ticked | when empty |
| Spaces | 5 | none | HTTP: count and floor of requests | when empty |
| Spaces | 6 | none | Trouble: last number and counts of failures, derived errors and indexes' errors | when empty |
| Spaces | 7 | none | Usage: for its last three leases and all of the last two minutes, the tenant, the last seq, the age clock at the end and the last two reports' numbers; counts of unfolded reports and their entries; the oldest hour; programs with failed queries | when empty |
| Data | `d` | id | Document and version | by a write |
| Data | `v` | id | Derived value or error, and version | by a wave |
| Data | `i` | `@#program/#index/` and [the rest](../crates/executor/src/index/rows.rs) | A row of an index, as JSON, and version | by a wave |
| Data | `g` | id | A derived value's or index's inputs, stale mark, and the seq since which it is stuck, if it is. It has a gap if that is before the barrier's last crossing. While the header's count of stale marks is 2^64 − 1, some marks are missing, and all count as stale. | by a wave |
| Data | `o` | program, length of a trigger's prefix, id | The event ids of a value's gaps that can still be delivered, oldest first | when the last is handled or dismissed, or once the trigger is told of a later change |
| Data | `a` | id | The seq of its last write. Writes are noted only while a first value that its own program follows is awaited: from its deploy on, or in format 4 once the holder's record of 4 MiB of ids is full. | by a sweep, after the first wave that needs none |
| Data | `Y` | program | The seq of its last deploy or removal, while writes are noted. From format 5. | by that sweep |
| Data | `N` | program, prefix | The seq before the deploy of a trigger whose values were behind. From format 7. | by the wave that leaves the followed values current |
| Data | `B` | id | The seq of the deploy of such a first value. From format 5. | once the value is stored, or by that sweep |
| Data | `b` | | Lists that only format 3 kept. Nothing reads them. | by a sweep, as soon as their space has a leader |
| Data | `j` | none | The triggers that a deploy has added, and those that it replaced, while the values that it was the first to follow catch up with commits that skipped triggers | by the wave in which they have caught up |
| Data | `p` | program | Code hash, manifest, config, `acceptFrom`, `can`, `limits`, `paused`, seq of first deploy, version, annotation | on removal |
| Data | `q` | program | The code hash and version that its last upgrade gave it, in place of those in its own row. Its manifest is then that code's | on a deploy or removal |
| Data | `L` | program | Its two layers of settings, if a release or project has deployed it. From version 7. | when another program takes the name |
| Data | `J` | | The last restore of the space: its run, the seq of its closing, and its latest step. From version 7. | with the space |
| Data | `X` | program | Its bounds, if it had any when it was removed. From version 5. | when a program of that name is removed that has none |
| Data | `S` | program | Its `acceptFrom` when it was last removed. From version 5. | never |
| Data | `Q` | program, space | For a removed program's successor: the seq of its first deploy, and the number of its first letter there with `replyTo`. From version 5. | never |
| Data | `F` | space | That space's next tenant, and this one's seq and last outbox number when it heard of the deletion. From version 5. | never |
| Data | `P` | program | Its previous code hash and annotation, its previous config if that differs, and whether it had `can`. It counts as a program of that code. | on removal, or a restore of its space alone |
| Data | `c` | code hash | Source, JavaScript, source map, manifest | with its last program |
| Data | `u` | code hash | Count of programs that use it, and manifest | with its last program |
| Data | `m` | source space | The last effect number taken from each of its last four leaderships | never |
| Data | `l` | source space, leadership | The same for each earlier leadership that sent any | never |
| Data | `s` | target space | Last given outbox number, its leadership, and the last number before a deletion. Up to format 3, the last delivered number comes first. | never |
| Data | `f` | number | Failure, and what a retry needs | on retry or dismissal |
| Data | `n` | event id | That failure's number | with it |
| Data | `k` | program, then `0x01` and key, or `0x00` and decimal number | Key of a delayed send's row. If it can be cancelled: its event's seq, what is known of that event's time, its delay, and the time of a cancel that is still open | with it |
| Data | `r` | program | How far the delayed sends of a removed program have been deleted | with the last of them |
| Data | `t` | program, stream | Key of a schedule's row | with it |
| Data | `w` | name | Secret, encrypted | on request |
| Data | `h` | none | The keys of the keyed hashes among its idempotency keys, encrypted as secrets are | with the space, unless its header has such a hash |
| Data | `y` | digest (16) | The key of a deletion: the tenant that followed the deletion which it began or joined. Format 3 had its seq, which is read as tenant 0 | never |
| Data | `e` | second | Only for a name that an earlier format deleted. An `iat` that was shown before its time: the space's seq then, or 0 if it was refused | by the next deletion |
| Data | `x` | none | Injected load faults | when cleared |
| Data | `z` | none | Bytes at the last count, the outbox's share of them, and bytes written since. Absent until the space has written about 1 MiB. | never |
| Data | `R` | place | A holder's report: hour, tenant, and counts by program, each name without the start that it shares with the one before. Only as many count as the header says. | overwritten once folded; when hours expire |
| Data | `U` | hour, tenant | The sums of folded reports, by program | after 35 to 36 days |
| Queues | `e` | seq | Pending event | by the wave that handles it |
| Queues | `c` | seq | Change: a direct write or deploy, and whether it skipped triggers. That of an upgrade has none of the programs' settings, and the manifest only once. | by a wave that has seen it, or at the lease's end if nothing is derived from it |
| Queues | `o` | target, number | Outbox row | once delivered: with the space's next write, or after a second |
| Queues | `t` | due time, number | Delayed send. For one that is [held](clocks.md#the-rules-in-040), the time is 2^62 plus a reading of the header's stopwatch. With an open cancel it is 3 × 2^62 plus its date | when due, cancelled or given a date |
| Queues | `u` | seq, number | Delayed send that is due, and waits for the `(timers)` event with that seq | by the wave that finishes that event |
| Queues | `s` | time to look at it, number | A running schedule: program, stream, cron, zone, its next tick, and the seq of its last event | moved by each tick; by a pause, a removal or a deploy without it |
| Queues | `h` | due time, seq | HTTP request | when answered or given up |
| Queues | `b` | seq | From format 7: the large body of a request that has been put off | with the request |
| Queues | `a` | seq | From format 6: how many attempts this request has begun, and how many may have arrived | with the request |
| Queues | `k` | program, key | From format 6: where the request with this key lies | with the request |
| Queues | `x` | program, seq | From format 7: a request that is [cancelled, but not yet withdrawn](small-requests-large-rows.md) | with that request |
| Queues | `y` | due time, number | From format 7: a delayed send that is cancelled, but may still have its row | by a chore, with that row |
| Queues | `w` | seq | The values of secrets that this request's attempts have carried, encrypted | with the request |
| A period's keys | `k` | digest (16) | Hash of the request, answer | with the period |
| A period's keys | `f` | digest (16) | Nothing: a tenant that has been deleted used this key | with the period |
| A period's outcomes | `o` | for an effect, its source and target, each empty if it is this space; then the length (1) and bytes of the id's number, and its leadership | Seq and commit's seq as offsets, poster, outcome | with the period, or by a retry |
| A period's outcomes | `r` | event id | The same, from formats 2 and 3 | with the period, or by a retry |
| History | `p` | period (4) | Nothing: the space has rows in that period | with the period |
| History | `k` | length of user (2), user, key | Format 1 only: stamp, hash of the request, answer | after the retention |
| History | `r` | event id | Seq and poster of a retry that is pending. In format 1, also an outcome with its stamp. | by its outcome; after the retention |
| History | `h` | digest of a hook and its delivery's key (16) | Seq and leadership of the event | after seven days of the age clock |
| History | `o` | stamp, that digest | Nothing: the order in which a sweep forgets them. A restore stamps them anew. | with it |
| History | `l` | number modulo 1,000 | Log line, at most 8 KiB | overwritten |
| History | `L` | number | A log line that a confined program has pushed out of the ring. From version 5. | beyond its program's last 100, or with that |
| History | `N` | program | The numbers of those lines. From version 5. | with its program |

[Deleting a space](../docs/spaces.md#deleting) erases all its rows but the header, `m`, `l`, `s`, `y`, Data's `e`, its periods' `f`, its list of periods, its usage and the outbox, which drains.

Queues are read from a floor in the header or in `s`, so a scan does not start among deleted rows.

An era is a shard's generation divided by 2^16. A space's first write in a new one adds 2^32 to its seq, or after a takeover rounds it up to
a multiple of 2^44, and then adds the leadership's 40 random bits. A rollback that is noticed adds 2^32. No leap passes 2^53 − 2^44.

## The header

Every write to a space rewrites its hot row. A cold row is written only if it has changed, and in the same log entry.
One whose fields are all empty or 0 is not stored. The hot row lists those that are, so a listed row that is missing makes the
header [malformed](#malformed-rows).

Formats 1 to 3 have the whole header in one row, which the space's next write splits. A backup has it in one row in every format:
in format 4, the hot fields and then all seven cold parts.

## Keys and outcomes

A shard's **age clock** counts the milliseconds for which it has had a leader. It is cut into **periods** of a quarter
of the retention. Each period has one table for idempotency keys and one for outcomes. The first is named by the even
second at which the period ends, and the other by the next.

Each lane saves the clock and the shard's [version](rolling-upgrades.md) with its writes, at most once a second, and before a split for both halves. That row is in Data, under the shard's first hash,
a zero byte and the lane's number (2). A new leader goes on from the latest. Formats 1 to 3 have none, so there it first reads all headers, and takes their latest.
From version 5, a restored cluster's shards also have the time of that restore, with two bytes of 255 before the lane's number.
From version 7, a lane may have the spans of [stamps that may be early](bugs/a-wide-reading-hides-a-fall.md), with six such bytes and `early` before it.

- A key's digest is the first 16 bytes of BLAKE3 over the length of the user's name (2), that name and the key.
- A request's hash does not depend on the cluster's secret, except for a secret's value, which a disk alone must not let anyone test guesses at.
  Format 2 also keyed those of deploys, removals, retries, dismissals, cancellations and deletions. A space keeps the keys of such hashes.
- A key is looked for in each period that its space lists, usually five, unless the leader [knows that it is new](keys-by-age.md#which-keys-need-no-look).
- The hot row has the latest time of any UUIDv7 key, and the expiry row says beyond which period that holds. It does not hold for
  periods with rows from formats 2 and 3, from a restore or a deletion, or from a clock that is more than a retention ahead.
- A UUIDv7 key from the future goes into the period of its own time, at most one retention ahead.
- A retention and a 64th after a period's end, one log entry drops its tables for the whole shard. So a row lasts
  between 1 and about 1.27 retentions, and longer if the cluster was down meanwhile.
- In RocksDB, a period's rows are one range of keys, beyond those of newer files. Its files are deleted unread. The few that
  it shares with a neighbour wait for a compaction.
- Keys and outcomes of format 1 are read where they lie. A sweep deletes them about 1.25 retentions after their stamp,
  a reading of the age clock.

A small keyed event keeps 51 bytes on each copy once its rows are compressed, and 89 before. The newest 2 to 3 GB of a
store's rows are not compressed. `cargo run --release -p tidewell-replica --example engine_bench -- --kept N` measures it.

## Malformed rows

A row that the disk cannot read is fetched from another copy. One that is read but cannot be decoded is
never taken for absence by a reader:

| Row | Effect | Repair |
|---|---|---|
| Header, any of its rows | Every request to that space fails with `load_failed` | none |
| Document, derived value | Reads and loads of it fail with `load_failed` | write it again |
| Row of an index | Its readers fail with `load_failed` | rename the index |
| Graph node | Served as stale | automatic |
| Program | Left out of lists; posts fail, its events fail, effects to it bounce | deploy it again, with its config and its `can` |
| Source | Its loads fail | deploy it again |
| Event, delayed send, HTTP request | Listed as a `load_failed` failure of the program `_malformed`; the rest go on | dismiss it |
| Schedule | Listed in the same way, and stops | deploy its program again |
| A request's values of secrets | The request fails, and its answer is not shown | retry or dismiss it |
| Change | Conflicts with every wave that has not seen it. A holder that must load it recomputes all derived values instead | a wave that has seen its seq deletes it |
| Outbox counter | Each new effect for that target is listed as a failure | none |
| Outbox row, delivery mark | Effects between that pair of spaces stop for 30 s, and those in doubt [are then listed](bugs/an-unreadable-event-held-up-those-behind-it.md) | retry or dismiss them |
| Idempotency key, outcome | A repeat or look-up fails | none |
| Failure, log line, usage | Left out of its list | none |

The JSON inside a row is not parsed when the row is read. If it proves not to be JSON, a list, reply or
trigger that quotes it shows `{"error": {"code": "invalid_value", …}}` in its place.

## Earlier formats

`crates/cli/tests/stored` holds a small cluster's folder for each released format, and a test that it opens
whole. Format 1 was written by commit 0441ac2, format 2 by cd28f54, and format 3 by a2ee685b.

A header of formats 1 to 3 is read as saying that all derived values and indexes of its space are stale, since those releases computed some programs otherwise.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Storage format**

From format 5, the log also holds each shard's range and members, and those can show one voter taking the place of another.

| Where | What |
|---|---|
| A send, in a timer, an undelivered effect or a failure | The [tenant](../docs/spaces.md#tenants) that it is for. |
| The time of a deletion, of a whole restore, or of giving a shard up | The largest number, in place of a time. Such a name refuses all sends that name no tenant, and after a restore all tokens but those of the cluster's own key. |
| A space's data | The list of confined programs whose [accounts](../docs/confinement.md#room) are beyond their allowances. |
| An HTTP request | Its [options](../docs/requests.md), a record of its attempts, and a row for its key. |
| The space `.releases`, which no client can name | All releases and their code, and a copy of the cluster's settings for backups. |
| The control group's rows, and a row of each shard | The cluster's settings: the releases in force, prefixes' secrets, feeds and issuers, and the keys of their last changes. |
| The control group's rows | The teams of stores, the cluster's history, and the size of disk that sets the default `--space-size`. |

**Storage format: rows**

The Bloom filter of each RocksDB file also lists its keys up to the tag, so a scan leaves out the files that have none of its rows. Files from before 0.6.0 lack those entries and are always searched, and 0.5.0 ignores them.

A value is one byte of format version, and then a [postcard](https://postcard.jamesmunns.com) encoding of its type. JSON is kept as compact text. From format 6, the user of an event may be followed by the byte 0xff and its [claims](../docs/sign-in.md). Secrets are encrypted with AES-256-SIV, under a key that BLAKE3 derives from the cluster's secret. While that is [changed](../docs/secret.md), each is stored under both.

| Table | Holds |
|---|---|
| Data | Documents, derived values, indexes, programs, secrets, failures and usage. From format 5, also notes of removed programs, of new derived values and of deleted targets. An index's entry with an escape in it is then wrapped in `{"unescaped": …}`, which measures its keys without escapes. |
| Queues | Pending events, changes whose `onChange` events have yet to be made, undelivered effects, timers, schedules and HTTP requests. |
| One for each segment of a change log | What each commit wrote, in rows that are numbered as they commit, under the shard's first hash. A row in Data lists the segments, and from format 7 another the last 64 authors. |

Those last tables are dropped whole, so a key lasts between 1.125 and 1.375 retentions, not counting time in which its shard was down. Until then, a key takes about 36 bytes on each copy once compressed, and a small outcome 28. An event of the [main benchmark](../docs/benchmarks.md) leaves 78. A store's newest 1 to 2 GB are not compressed.

**Storage format: malformed rows**

| Row | Effect | Repair |
|---|---|---|
| A space's header | Every request to the space fails, and effects for it wait. | `tidewell spaces delete NAME --yes --force`, which cannot check its tenant. Then restore it from a backup. |

A row in a later release's format is not malformed: whatever needs it gets 503, and the row stays. If a stored value is not JSON, a list, reply or trigger shows `{"error": {"code": "invalid_value", …}}` in its place.

**Storage format: changing a message or row**

Postcard names no fields, so adding or moving one changes the bytes, and the release before could not read them. Tests pin those of every variant.

- Leave each released layout as it is. For a message, append a variant. For a row, append a variant or add a layout, and keep reading the old one. A row begins with the version of the cluster that wrote it, by which a restore refuses a later cluster's backup.
- Send or write it only once the cluster has that version. Rules find that in `Setting::version`, and all else in `MapChange::cluster_version`.    The same goes for a new kind of log entry, and a new format of RocksDB's files. A compiler whose output means something else needs a new edition instead. Put its line before those of the last stamp, so that the release before runs the new output as it is.
- List a new type of row in its crate's `pinned.rs`, and record the pins. Compared with the last version's files in `crates/node/tests/pins`, they may only gain lines, which the test checks.

The code under `cfg(feature = "next")` is an example of both. Only the test build in `crates/lab/next` has it.
