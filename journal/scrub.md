# The scrub

The fault model allows one damaged copy at a time. But damage was found only by a read or a compaction, and cold rows get neither, so
nothing bounded "at a time". The log had a worse form of it: a start checks the records of every file, also long dead ones, and gives the whole
folder up for one mismatch. Two such stores and one loss of power make two empty disks.

## Reading the state

| Option | |
|---|---|
| RocksDB's `VerifyChecksum` | The Rust binding lacks it. It would not name a copy either. |
| A hash of each file, kept by us | Not built. It misses damage that comes before the first look. |
| A scan through the engine | Not built. The block cache and the page cache answer, so it checks memory, and it would push hot rows out of the latter. |
| A second, read-only opening with direct I/O, scanned copy by copy | Built. It checks what a snapshot of that copy would read. It does not check filters. |

That opening holds no claim on its files, so compaction deletes them under it. An error counts only if the same one comes after opening
again. 720 MB of writes through a store with 128 MiB, scrubbed every second, gave no finding.

At first it opened the state's own folder. RocksDB's header calls that undefined while the folder is open for writing.

| Option | |
|---|---|
| A secondary instance | Not built. The header asks that it keep all files open, and warns against shortening deleted files, as we do. |
| A checkpoint | Not built. Its hard links hold deleted files' disk, and then free it at once, which stalls the log's syncs. One missing file fails it for all copies. |
| A folder of its own, with a copy of the manifest and symbolic links | Built. It syncs nothing, and a missing file fails only the reads that need it. |

## Which errors are damage

The first list named `EIO`, and the scrub skipped a table after any other error, and counted the pass. But only the page cache turns all of a disk's errors into `EIO`: under direct I/O a bad sector is `ENODATA`.
So the scrub missed just what it was made for, and no test showed it, since they all flipped bits. A compaction that met such an error stopped the store.

Now the list is of the few causes that lie with the process, there is one for all readers, and a pass that skipped anything does not count. `disk_faults/reads.rs` tries six errors of disks and one of the process.
On a real node whose direct reads gave `ENODATA` at one place of each file, 0.3.0 counted 5 passes and no finding. Now each of 11 passes had one.

## Repairing the state

The guess was that reporting the copy would do, since a failed read already has it replaced. In the first test the store exited 2 s after
the finding. A replacement covers the old rows with a range tombstone; the compaction that then frees them reads the damaged block, and RocksDB
refuses all later writes. Without such a compaction the file would have stayed, to stop the store at some later time, perhaps together with another.

| Option | |
|---|---|
| Delete the file | Not built. RocksDB deletes no file of the first level, and a snapshot would take the missing rows for absent ones. |
| Give the folder up at the finding | Not built. It would empty an only store, and two stores whose damage is in different rows. |
| Replace the copy, and then give the folder up | Built first. Two stores that found damage in different groups within seconds of each other both started empty, and their groups waited for the operator. |
| Have the controller or the groups allow one store at a time | Not built. The compaction that meets the block waits for nobody's leave. |
| Replace the copy, and then give up the state but keep the log | Built. The replacement waits until the other two have synced an entry and its source has proved readable. A store with its log has forgotten no vote and no entry, so two may do this at once. |

So one bad block costs a store the rows of all its copies, and of that one twice. A node now starts itself again after writing `DAMAGED`, so the repair
needs no supervisor. That resets its counters, and hence the gauge of folders that are set aside. If all three stores of a group do it within the same seconds, the group waits, and its rows are in their `corrupt-N/`.

The last row has since changed: [a compaction no longer stops the store, and stores take turns](bugs/a-compaction-cost-every-state.md).

## The log

Entries are read as a follower's request would read them, and each file as a start would, after dropping it from the page cache.

- The newest file may be a used one, with old records behind the new. Any error there could be its end. Rotating first would have needed a
  call that also moves tombstones, on every pass. So the scrub appends a record that does nothing, and must get that far.
- What only a start reads is all in memory, so a damaged file needs no other copy: raft-engine's forced rewrite replaces it. A purged file keeps its
  name until it is used again, and is replayed after a crash, so the rewrite goes on until the name is gone. That call does not wait for writes under way, so they are locked out.
- A replaced copy keeps its log. At first each pass therefore found the same entry and had the copy replaced again, 72 times reported in 75 s.
  The new copy's state is flushed beyond those entries, and they are cut within two flushes, so they are now reported once.

## Pace

8 MiB a second is 700 GB a day. A larger store, or a shorter period, goes as fast as it must. The first pass waits an hour or two, so it meets neither
the catching up after a start nor a benchmark; its cost under load has not been measured. No position is stored, and copies are taken in random order.

## The rules in 0.4.0

Each store reads its whole log and all its rows from the disk, past all caches, and checks their checksums. A pass begins every
`--scrub-every`, by default 24 hours, and the first a 24th to a 12th of that after the start. It reads 8 MiB a second, or as much as it needs to end in time.

| It finds | Then |
|---|---|
| Entries of a copy that cannot be read | The copy is replaced from the others, as after a failed read. |
| Rows that cannot be read | The same, and then the store replaces [its whole state](../docs/data-folder.md#a-bad-file). |
| Either, in an only copy | It is left as it is. Restore a [backup](../docs/backups.md). |
| A file of the log that a start would refuse | The store writes its log anew, from memory and the sound entries. Its writes wait meanwhile. Without room for twice the log's live entries, it logs an error and tries again in the next pass. |
| That it lacks the memory, open files, permission or direct I/O to read something | It logs an error, does not count the pass, and begins another within a 24th of the period. |

An ordinary read that lacks one of those logs an error and waits for it, as on a slow disk. So does each read of the log, and a compaction stops the store.
Any other error of a read is damage, whatever the disk calls it, for ordinary reads and compactions too. A read of the log is first repeated twice.

The scrub logs each finding as an error, and counts `tidewell_scrub_findings_total`, `tidewell_scrub_passes_total` and `tidewell_scrub_read_bytes_total`.
Those begin anew at a start, so `tidewell_store_corrupt_folders` counts the folders `corrupt-N/`. Until you remove one, it takes as much disk as the data did.

A store that has set its state aside deletes `corrupt-N/state/` if, while it fetches the rows, less than that folder's size is free beyond the
[reserve](../docs/limits.md#disk). It does so only when each of its shards is either repaired or has two other copies that know of no damage, on stores that answer.
A store with a [bad file](../docs/data-folder.md#a-bad-file) reads all its copies again, at 64 MiB a second, and a copy counts only once all of it has been read, and until that store meets new damage or restarts.
Otherwise, or if its log was set aside too, it keeps the folder, and a repair that does not fit waits. Then enlarge the disk, or move the folder to another one.

The scrub does not check the state's Bloom filters, and needs a file system that allows direct I/O.

### A bad file

A file with a bad block cannot be removed by itself. So the node writes `DAMAGED`, starts itself again without its state, and fetches all its rows.
Stores do that one at a time. A store goes once all of this has held for three seconds:

- Each of its groups has a leader and three voters, none of them silent.
- No copy on those voters' stores, or on its own, is damaged or recovering. If its own replacement has used up the disk's room, two sound copies of each group are enough, [counted as above](../docs/data-folder.md#the-scrub).
- None of those stores has the earlier turn.

Until then it serves what it can read. If each of its groups has three copies, it is not ready. Compactions that need the block fail and are repeated,
so the store frees less disk, and its reads and writes slow down as files gather. With fewer than three copies that lasts: add stores, or [back up](../docs/backups.md) what can be read and restore it into a new cluster.
If the bad block is in an only copy's table of spaces, its whole shard answers 503 after the next start, so take that backup before a restart.

## Files that are shortened under it

A reader feared that a deleted file, which is given back a little at a time, could pass for a damaged one. It cannot. A file of the log has lost its name by then, and one of rows counts only if it fails alike after a new opening, which no longer has it. `the_scrub_takes_no_file_for_damaged_…` does that three times running.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**A store's data folder: the scrub**

Once a day, or every `--scrub-every`, each store reads all its data from the disk, verifies the checksums, and makes the checks of a start. It reads 8 MiB a second, or more if it must, and needs a file system with direct I/O. By default, the first pass begins one to two hours after a start. Damage is logged. Rows and entries are repaired from the other copies, and an only copy needs a backup instead. Any store writes the rest anew from memory: `LABEL`, the log's files and RocksDB's manifest. A log's repair needs room for twice its live entries.

**A store's data folder: a bad file**

A file with a bad block cannot be replaced alone, so the store restarts itself and fetches all its rows. Stores do that one at a time, and only while the other copies of their shards are sound. Until then the store serves what it can read, but is not ready, and slows down because its compactions fail.

A store keeps reading what it has failed to read. Once all of a file or copy reads again, it counts as sound, so an error that passes needs no repair, even if it struck all stores.

If the disk lacks room for the repair, the store deletes `corrupt-N/state/` once each shard has two sound copies elsewhere. When the room has run out, one that has just been read throughout will do, beside a damaged one. Otherwise the repair waits: enlarge the disk, or move that folder to another.

**A store's data folder: moving a state back**

A store moves its state back by itself if no other store has its rows, and all of it reads again.

- Remove `state-unused` once the cluster is fully replicated.
