# What we assume of raft-rs, raft-engine and RocksDB

Stores twice failed to start on a kept folder, and the message was lost. So the code's assumptions were held against the
sources of raft-rs 0.7.0, raft-engine 0.4.2 and RocksDB 11.8.1.

## The lost panic

The guess had been a full disk. When it happened again, it was "memtable 0 has a hole". raft-engine moves an idle group's entries
to a second queue, and does not move the cuts that follow. Once the file with a cut is deleted, the entries come back at the next start,
and the next append does not follow on from them. We had handled revived entries beyond the last one appended, but not those
before it. Both are now dropped on opening, and the core also starts a log afresh if it ends before its own start.

## Mismatches

| We assumed | The source | Now |
|---|---|---|
| Damage in the log is cut off or reported as corruption. | raft-engine tries to cut a damaged last record off *any* file, and has opened the older ones read-only. Every start then failed with an I/O error. | Corruption: the store starts empty. |
| The same. | A file that ends early, between two records, leaves a gap, and the replay panics at every start. | The same. |
| The same. | If no gap results, nothing notices. Entries that the lost record had replaced then return in the middle of the log. | Every record repeats where its groups' entries were replaced, and a start checks those places. |
| A panic is a fit end for a failed sync. | It panics in `sync`, and again when the files are closed. Its other I/O errors print the call without the cause. | An error that names the cause. The files are never touched again. |
| All waiting batches fit in one record. | One of 2 GiB is refused. A few dozen groups behind a stuck disk could gather that. | A record ends after 64 MiB. Each is synced, because a start verifies the entries of a file's last record only. |
| raft-rs reads no entry that we have applied. | Before it campaigns, it reads all after *its* applied index, which may not pass the synced one, and panics if they are cut. This came with applying before the sync. | The log is not cut beyond that index. |

The first four have tests. The last two failures were only read, not brought about.

## What held

| Library | Checked |
|---|---|
| raft-rs | The leader counts itself only for what it has synced. A sync that is reported for entries since replaced is ignored. A candidate's log must be synced when it wins, and `may_campaign` sees to it. A compacted entry leads to a request for a snapshot, which our storage declines without harm. The panics on a commit beyond the log, and on a conflict below the commit, are both guarded in `on_raft`. |
| raft-engine | A write is synced before its entries can be read. A full file is synced before the next begins, and so is the folder. Moved entries are synced before their old file is deleted, and a cleared group's tombstone moves before its new entries. |
| RocksDB | A finished file is synced, and ingestion syncs its link and the folder. A file may hold range deletions alone. A failed compaction counts as a background error, which ends our wait for it. |

## Left as it is

RocksDB's count of background errors never falls. If it recovers from one by itself, we no longer hold files back for
compaction until the next start. That costs time only.
