# Telling a torn write from damage

## The problem

raft-engine cuts its newest file at the first record that fails a check. That is right for a write that a crash has torn. But one
zeroed page cut 17 of 20 synced entries too, without an error. With other copies that makes an old disk, which catches up. A lone store lost
acknowledged writes. This was [found by reading](bugs/a-failed-read-cut-the-log.md), with two more ways to the same loss:

- A wrong byte in an entry that had replaced another made our own check drop all entries of its group.
- raft-engine overlooks a file whose `stat` fails. With one file, the store started with an empty log.

## What others do

| Who | How |
|---|---|
| etcd (`isTornEntry`) | A bad record of the last file is torn if one of its sectors is all zeros. |
| TigerBeetle (`recover_torn_prepare`) | It keeps each header a second time, elsewhere. It cuts a bad entry only if that follows the newest one that both places know. |
| "Protocol-Aware Recovery" (FAST 2018; from memory) | It writes a persist record with each entry, apart from it and under the same sync. A bad entry with that record and a successor is damage. The last entry stays ambiguous, and is settled with the other copies. |

## Options

| Option | Verdict |
|---|---|
| Look for zeroed sectors | Our files are used again, so a torn write leaves old bytes. And damage often is zeros. |
| Search behind the bad record for a valid one | It misses damage that takes the whole end, and one page holds dozens of small records. It needs a second parser, which an entry's data could fool. |
| A sealing record when idle | It shares its page with what it seals. |
| A persist record under the same sync | Pages arrive in any order, so it may be there without its entry. A lone store could then not start after a plain loss of power. |
| A note in its own file, synced before the answer | No window, but two syncs for each commit. |
| The same note, written before the answer and synced later | Chosen. |

The note, `log/SYNCED`, is written only after the sync that it tells of has returned. So each version of it is true, whichever the disk has, and
a torn write always lies beyond it. A kill leaves the newest version in the kernel. The file system under raft-engine refuses a cut below it,
before any byte changes, and the start fails if the log ends short of it. A missing or damaged note claims nothing, so earlier formats open as before.

A script appended 1,000 bytes and synced, for 3.2 s in each way, in turns, on a heavily loaded machine. It is not the product, and only the second row stands out from the noise.

| The note | Median, µs | Mean, µs |
|---|---|---|
| None | 302 | 915 |
| Synced before the answer | 647 | 2,452 |
| Synced in the background, without a pause | 334 | 752 |
| The same, every 10 ms | 341 | 1,001 |
| The same, every 100 ms | 298 | 785 |

Without a pause it would still double the syncs, which a disk with a cap on operations would feel. So the note waits 20 times as long as its last sync took, within 10 to 100 ms.

## The window that stays

Take two histories. In one, a write's sync returns, the store answers, the power fails before any later byte is durable, and a page of that write then goes bad.
In the other, the power fails during the sync and leaves the same bytes in that page. The disks are equal, so a start does the same in both. It must start in the second, so it loses
the write in the first. Only something made durable between the sync and the answer tells them apart, and that is a second sync.

That proves a window of one write. Ours is wider, by choice: all writes since the note's last sync. It takes a loss of power and damage to just those writes, in an only copy.

## What the tests found

- Flipping each byte of a file aborted the process, which tried to allocate 2^60 bytes. A file's header has an alignment without a checksum. Ours is always 0, and is now read as 0.
- A wrong guess: that files without records can be left out when the log's end is compared with the note. A rewrite purges the noted file and leaves only empty ones. All three stores of a test then set sound folders aside.
- The sync of the folder at a start also skipped a file whose `stat` failed.

By reading: a purge syncs several records at once, while a replay checks the entries of only the last. After a loss of power, a torn copy could thus hide a sound original. Each record of a purge is now synced by itself.

For the failed `stat`, the start lists the names itself, and lets raft-engine read or create nothing until it has opened them all. Trying each `stat` beforehand would not do, since raft-engine's own can still fail.

## Older files

The note speaks of the log's end and of [its first files](bugs/a-missing-log-file-passed-for-a-purged-one.md). That left two losses for an only copy: an older file that is cut exactly between two records,
and one that is deleted while there is no note, as before the first start after an upgrade.

| Option | Verdict |
|---|---|
| Each file's length in the note, or in the next file's header | Reasoned about. Earlier releases wrote neither. |
| Refuse a closed file under 32 MiB, or a gap in the numbers | Reasoned about. Rewrites and purges leave both in sound logs. |
| **Judge what the replay has found** | Built. It adds nothing to a write. |

The guess was that format 3 had recorded nothing to go by. But every batch already ends with a digest of all groups' states and last indexes, which proves a disk current. A copy with others recovers if that is wrong,
or if it cannot read the entries that its rows lack. An only copy saw the same, recovered from nobody, and cleared its log. Now it makes both checks first, and refuses. That also covers a wrong byte in such an entry.
A loss that passes both has taken nothing that is still needed. The price is reading those entries twice.

A refused start must change nothing, or putting the file back would not help. Opening the log cut entries that it took for revived, and began a purge. The test found a third write: a new note,
which named the empty file that raft-engine makes in place of a missing series. All three now follow the checks. Removing the note no longer overrides a refusal, so the file `ACCEPT_LOSS` does.
A folder that 0.3.0 had written was refused without either of its two older files, and had all 80 documents once they were back.

A review looked for false alarms, and found none. One node was killed 30 times while it took 1.7 GB and purged its log, and seven times just after a start. Version 0.3.0 wrote the first eight rounds. Every start was accepted.
`cluster salvage` changes a log without a digest, but removes the old one.

## Not covered

A log without a note that has lost its end has the very bytes that it had earlier, when a loss of power could have left it so. A start must accept that one, so it accepts both. `known_issue_a_log_without_a_note_…` compares them.
Version 0.1.0 wrote no digest, so there this holds for the end of each group's entries.

The tests are in `disk_faults/tails.rs`, and on real processes in `api/scrub.rs`.

## The rules in 0.4.0

After each sync, and before it acknowledges anything, a store notes in `log/SYNCED` where its log ends. A start cuts off only what lies beyond that.
The note itself is synced after a wait of 10 to 100 ms, the longer the slower the disk is, and at each start and clean stop.
So only a loss of power can leave acknowledged writes beyond it. They are kept, unless [they are damaged too](../docs/guarantees.md#the-fault-model).

The note also names the log's oldest files, and is synced before one is purged. A log that lacks any file from those on counts as corrupt.

- Copy a folder while its store is stopped, or take a snapshot of the disk. A copy made file by file from a running store may count as corrupt.
- A note that is missing or damaged is written anew. That start cuts the log at the first damaged record of its newest file, and may overlook a missing file. So does the first start after 0.3.0 or earlier.
- If a file of an only copy's log `is missing`, or `has lost or changed bytes that were synced`, put it back or restore a [backup](../docs/backups.md). Without one, copy the folder, remove `log/SYNCED` and start the store. The writes from the damage on may then be lost.

The note is seven little-endian 64-bit numbers: a `.raftlog` file's number and synced length, the same for a `.rewrite` file, the number of the oldest file of each kind, and the XXH3 of those six.

### What a start does with each kind of folder

| Entry | Holds |
|---|---|
| `LABEL` | The format's version, the node's name, and the cluster's id and [fences](../docs/recovery.md#a-lost-majority), which are thus lost only with the data. A start raises an earlier format before it writes anything else, so earlier releases then refuse the folder. |
| `UNWIPED` | There from the first start after 0.1.0 or 0.2.0 until the log and the state have been [written anew](../docs/secret.md). |
| `log/` | The Raft log of all the node's shards, synced before a write is acknowledged. [Its size](state-engine.md#the-logs-size-in-040) is bounded. Its `SYNCED` notes [how far it was synced](../docs/data-folder.md#a-damaged-only-copy). |
| `state/` | The applied state, in RocksDB. It trails the log, which is replayed at a start. Its `BAD_FILES` lists the files in which a read or a compaction has met a bad block. |
| `map` | The last known map of the cluster, so that the node can start while the control group is down. |
| `time` | A [time that has surely come](clocks.md#the-rules-in-040), renewed every 10 s. A node starts without it too. |
| `scrub-links-…/` | Links to the state's files, while [the scrub](../docs/data-folder.md#the-scrub) reads them. A start removes it, and a copy of the folder does not need it. |
| `DAMAGED` | Left by a node that met corruption. It then starts itself again. |
| `corrupt-N/` | Earlier contents that were found corrupt. At most three are kept: the newest, and the two largest of the rest. Remove them only once the cluster is fully replicated again, since [you may need them](../docs/data-folder.md#moving-a-state-back) until then. |

| When | The node |
|---|---|
| The folder is locked, another node's, or of an unknown format | Refuses to start, and changes nothing. |
| A file of the log cannot be reached, or a part or `map` cannot be read or reached, as behind a link to a volume that is not mounted | Refuses to start, and changes nothing. |
| Its store has been fenced | Exits with an error, and leaves the data as it is, even if that is corrupt. It writes a damaged `LABEL` anew from `map`. If neither can be read, or it has yet to hear of its fence, the rows below apply. A log that it keeps then still falls under the fence. |
| `DAMAGED` names the state | Moves `state/` to `corrupt-N/`, keeps its log, and gets the rows from the other copies. It does not wait for a silent voter if its log is [proved current](replication.md#the-proof-of-a-current-disk), the third copy has missed no split, no change of members and no more than that log holds, and it can still read its groups' records. Damage at the end of any file of the state can prevent that last part. |
| A part is missing or corrupt, or `DAMAGED` names the log | Moves everything to `corrupt-N/`, starts empty, and gets its shards from the other copies. |
| Either, but its map has a group with no other copy | Refuses to start, and changes nothing. Without the file `DAMAGED` it serves what can be read. |
| `map` is missing or fails its checksum | Fetches the map from another node of its cluster. It founds nothing, whatever its seeds are. |
| A crash has torn a write that was not yet synced | Cuts it off. Nobody was told of it. |
| The log [ends before what was synced](../docs/data-folder.md#a-damaged-only-copy), or an entry that replaced another is damaged | Cuts nothing off, and treats the folder as corrupt. So a store with an only copy refuses to start. |
| The disk fails a read of the log at a start | Repeats it for 3 s. If it still fails, cuts nothing off, and treats the folder as corrupt. So a store with an only copy refuses to start until the file can be read. |
| An older part of the log is damaged | Treats the folder as corrupt if a start finds it before the scrub does. Damaged entries count as unreadable. |
| A block of rows fails its checksum | Treats those rows as unreadable, never as absent. So it does with a block that the disk cannot read. It replaces the copy that a read has failed in, and then [its whole state](../docs/data-folder.md#a-bad-file). |
| A write or a sync fails, as on a full disk | Stops with an error that names the cause. Start it again when the cause is gone. A write of the state or of `map` first waits up to 30 s for room. |

After a failed sync, Linux keeps data in its cache that the disk lacks. So each start syncs the folder, drops all but the files of rows from that cache, and reads them from the disk.
Let no other program map those files or lock them in memory, since the kernel then keeps their pages.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**A store's data folder**

| Entry | Holds |
|---|---|
| `OWNER` | The node's name once more, in case `LABEL` is lost. |
| `state/` | The rows, in RocksDB. A start brings them up to date from the log. Its file `SEQUENCE` lets a start tell a damaged manifest from a torn one, before RocksDB deletes anything. |
| `map`, `time` | The last known map of the cluster and a recent time. A node can start without either. |
| `IDENTITY` | What tells this folder from a copy of its files, which [`cluster resume`](../docs/recovery.md#a-store-that-stays-away) refuses until the store has been ready. |
| `DAMAGED` | A note that the node met corruption, and restarted itself to repair it. |
| `corrupt-N/` | Up to three earlier contents that were found corrupt, each as large as the data was. Remove them once the cluster is fully replicated, and no sooner. |
| `scrub-links-…/`, `UNWIPED` | Temporary files of [the scrub](../docs/data-folder.md#the-scrub), of [a copy that is being made](../docs/placement.md#copies), and of the one rewrite of a folder from [before 0.3.0](../CHANGELOG.md#030). |

**A store's data folder: when something is wrong**

A file is corrupt if it fails a checksum, lacks what was synced, or cannot be read. A start repeats a failed read for 3 s.

| When | The node |
|---|---|
| The folder is from before 0.3.0, and the disk lacks room for its rewrite | The same, and says how much is missing. |
| The log is corrupt or missing | Moves everything there, and starts empty. If the log was only unreadable, and reads again, it takes back the copies that it has not fetched meanwhile. |
| Either happens to a shard's only copy, or while the disk cannot read `map` | Refuses to start, and keeps its files. See [the end of the log](../docs/data-folder.md#a-damaged-only-copy). |
| `LABEL` is corrupt or missing | Writes it anew from `map` and `OWNER`. Without those, it moves everything to `corrupt-N/`. |
| A read lacks memory, open files or permission | Logs an error and waits. If a compaction lacks them, it stops. |

Let no other program map the folder's files or lock them in memory. After a failed sync, the kernel would go on showing data that the disk lacks.

**A store's data folder: the end of the log**

A store notes in `log/SYNCED` which files its log has, and how far they are synced. A start cuts off a torn write beyond that point, and treats anything missing before it as corruption. A store with a shard's only vote syncs the note before it acknowledges a write, so its commits take two syncs. On other stores it reaches the disk 10 to 100 ms late. If the power fails and those last writes are damaged too, the disk counts as an old one, and catches up.

A store with an only copy refuses to start if its log lacks that note, or a file or a record that it needs. Put the file back, or restore a [backup](../docs/backups.md). Failing that, copy the folder, create an empty file `ACCEPT_LOSS` in the original and start the store. That counts for one start, which moves the files that it cannot replay to `corrupt-N/`. Writes that were only in the log may be lost.

**A store's data folder: the log's size**

The log grows to between 550 and 650 MiB, and then reuses its files. While another copy is being made, or has been [away for under two minutes](../docs/placement.md#copies), it keeps more: up to 3.5 GiB for each minute, at 20,000 events a second. It also keeps what a [continuous backup](../docs/backups.md#continuous-backup) has yet to read. Afterwards it shrinks to 768 MiB or less. A [nearly full](../docs/limits.md#disk) store keeps no log for a backup or for a store that is away, and gives back the files that it would have reused.
