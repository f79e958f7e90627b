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

## Not covered

The note speaks of the log's end and of [its first files](bugs/a-missing-log-file-passed-for-a-purged-one.md). An older file that is cut exactly between two records is noticed only if that leaves a hole in a group's entries or brings a replaced one back.

The tests are in `disk_faults/tails.rs`, and on real processes in `api/scrub.rs`.
