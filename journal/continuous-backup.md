# Continuous backup

A disaster lost everything since the last [whole backup](backups.md), and a whole backup reads all data, so it cannot run every minute.
The cut that makes one state of all shards is cheap, though. What was missing was a way to get what lies between two cuts.
Options marked *reasoned* were not built.

## What has changed

| Option | Verdict |
|---|---|
| The shards' log entries | Chosen. Every copy writes them anyway, so the event path gains no work, and they outlast restarts and new leaders. |
| The rows changed since the last cut, from a set of keys that each write adds to (*not built; estimated below*) | A set in memory is lost with its leader, and a stored one is a second log. Each row must then be read again, at random. |
| The same, found by comparing versions (*reasoned*) | Reads every row of each space that changed, and keys and outcomes have no versions. |

The command folds the entries to the last write of each row before it stores them. So the place holds what the second option would have put there, and only the link to the command carries more.
Deltas of large documents stay deltas until a merge meets their base, and their hash checks that.

## Never a wrong point

| Danger | Rule |
|---|---|
| An index and a term recur in another cluster, or after disks are put back. | Each cut deletes a row that never exists, whose key is the cut's random id. A **bookmark** is the hash of the entries from that one to the snapshot. The next point must read the same entries again, or it takes the shard whole. |
| A takeover or a shard that is given up changes rows without an entry. | A shard in a new era is taken whole. |
| A new leader got its copy as a snapshot, and has no old entries. | Entries are asked of any copy. The leader tells all copies what to keep. |
| A shard has split. | The parent keeps its first hash and its log, and a child's log begins at the split. So the logs are read in the order of their hashes. A child inherits what is wanted of its parent's log. |
| Keys expire a period at a time, for a whole shard. | That entry is ignored. A merge drops the rows of periods that their space no longer lists, as a whole backup does. |
| The log writes a header in parts, and a backup has it whole. | Layers have the parts, and a restore joins them. |
| After a disaster, the command finds the new, empty cluster at the old address. | The manifest names the cluster. Otherwise that would be the latest point, and `--keep` would delete the rest. |
| A space is being restored, perhaps for days after an interruption. | Points go on, and have it closed. To wait, as a single backup does, would leave all other spaces without a backup. |
| The command is gone. | A copy keeps eight flushes' worth of log, as for a member that lags, or twice the shard's size, beyond which the rows are less to read. It forgets the command once its log has passed the last cut, or after six hours. |

## The files

| File | Content |
|---|---|
| `manifest.json` | Format 4, and the cluster's id. A restore does without it. |
| `points/N.json` | Its time, each shard's bookmark, its layers with their indexes' hashes, and its own hash. Written last, and only if the number is free. |
| `layers/N-RANDOM/K.json` | The index: the hashes that the layer has whole, and its runs, oldest first, as lists of files with their spans of hashes, sizes and BLAKE3 hashes. |
| `layers/N-RANDOM/K.rows` | About 4 MiB of postcard records, sorted by hash, space, table and key: the space's name unless it is that of the record before, table, key, and a value, a deletion or a delta. |

A restore merges a point's layers with one file of each in memory, and for one space reads only the files whose span has it. It still holds that space's programs and secrets, and with `--json` its list of pending work.

The command merges too, on a thread of its own and without the cluster. Sixteen or more layers become one once the newer ones weigh eight times the oldest, or as much as it if it is the first.
So a change is copied a few times, and the data only once as much has changed. With `--keep`, the first layer is also written anew after a week or that time, so that deleted data leaves the place.
To take a new whole backup instead (*reasoned*) would stop the points for as long as that takes.

`--keep` needs no list of references. A layer's name begins with the first point that may list it, and a point names the merge that is under way. So a file is spent if its layer was begun
no later than the oldest kept point, and that point neither lists nor merges it. That also collects what a crash left.

Two commands need no lock, which a crashed one would leave behind. Each writes the next number, and the one that finds it taken stops. One that was paused may find its number free again, since `--keep` has deleted it.
So points are deleted in order, and a command whose last point is gone looks for later ones.

## Measured

Three nodes of two cores each ran on loopback, in an optimized build without LTO, under `tidewell-lab bench tidewell --scale 0.05 --doc-scale 0.05 --client shared`. The command shared their six cores, and wrote to a folder.
Each row is one run, on a machine with other work. With no backup the nodes saturated at about 23,000 events a second.

| Offered | Backup | Done | Nodes' CPU | Command's CPU | Cores that other work took, of eight |
|---|---|---|---|---|---|
| 26,000 for 40 s | no | 23,300 | 198 s | | 0.3 |
| 26,000 for 40 s | yes | 19,600 | 175 s | 5.7 s | 1.6 |
| 23,000 for 64 s | yes | 21,600 | 294 s | 12.0 s | 0.6 |
| 17,500 for 45 s | yes | all | 202 s | 7.6 s | 0 |

The rates follow the other work too closely to give the backup's cost, so that it is below a tenth of the rate is likely, and not shown. The command took 3 to 4% of the nodes' CPU time and at most 370 MiB, and their reader threads under 1% more than without it.
In the third run, the seconds in which no point was being read did 21,300 events, against 21,600 for all. In the last, a second's p99 reached 170 ms while a point was read, and was mostly 30 to 60 ms otherwise.
That run also had two stalls of a second when no point was under way, whose cause was not found.

A point of 20 s at 17,500 a second has 115 to 120 MiB, or 350 bytes an event, and takes 7 to 8 s. One with no changes is a single small file.

**The option that was not built.** Those points have 5.1 distinct rows for each event. A store's reader took 5.5 and 7.6 µs for each document that was asked for by id, warm and with its answer.
That makes 28 to 39 µs an event, or 13 to 15% of the nodes' CPU time, before the set of keys is paid for. Deletions need no read, so it would be somewhat less.

**A disaster.** At 17,500 a second, a node was killed, then the command for 10 s, and then another node, while the load split six shards into nine. No shard was read whole after the first point.
A space of 5,000 documents was emptied, and `--at "1m ago"` put it back in 0.3 s. After 90 s all processes were killed and their folders deleted.
The restore of 1.2 million documents took 9 s. Of 20,993 further events that each send an effect, it had the 16,471 that came first, each event and effect once. The oldest that it lacked was acknowledged 19.8 s before the end.

**SeaweedFS 4.18.** A first point of 235 MiB, two commands on one place, `--keep`, `--at` and a restore into a new cluster gave the right results. Restoring a space of 234 MiB took 86 MiB of memory, against 389 before.

| Wrong guess | What happened |
|---|---|
| Logs are best read side by side, like snapshots. | At 20,000 a second that took the cores in a burst, and the p99 rose from 0.2 to 2.6 s. Readers now take turns for the first 5 s, unless the point is late. |
| Slices of the entries are the cheapest thing to sort. | A third of the command's time was page faults, and a fifth comparisons of scattered keys. Writes are now copied together by space. |
| If a leader dies during a point, the next cut is soon enough. | In the first disaster that came right after the command's own kill, and the last point got over 54 s old. The point is now finished from the other copies. |

## What a review found

A model that had written none of it read the code, and followed the manual.

| Found | Now |
|---|---|
| Points went by the command's clock. With that ten minutes slow, `--at` restored the mistake that it was to undo. One point from a clock 30 days ahead made `--keep 7d` delete all earlier ones but the last, and later points kept its date. | The cut carries the cluster's time. The command's reading counts only where that allows it. If most of the cluster's own clocks leap ahead, the same still happens. |
| A log is asked for by its shard's first hash. A copy that had yet to apply a split gave its parent's. The bookmark proves only the last entries, so had the copy caught up between two pages, the point would have lacked changes. Seen in the copies' simulation, and not as a wrong point. | Only a shard that begins at that hash answers. |
| A point that read a shard whole and could not be saved, as on a full disk, left its snapshots for two minutes. With an attempt every 10 s that is twelve, and each may hold a write buffer. | A store keeps two for each place. With one, two commands could take each other's for ever. |
| `--to s3:/bucket` made a folder `s3:` on the machine, and reported success. | It is refused. |
| A token made as the manual showed lasts a day, and then the command ends. | The manual says to make one that lasts, for Prometheus too. |

A trial build also compared each point, row by row, with the snapshots of its own cut. The cluster began with 0.3.0's data, and had `--retention 15s` and `--keep 5s`. It went through deletions of spaces,
a space's restore, an emptied store, splits from 6 to 12 or 13 shards, a retirement, and kills of the command and of all nodes. Of 310 points, 309 were equal.
The other had 17 more rows. The two that were looked at were keys of an old period, which an expiry drops from older snapshots too.

A second trial classified every difference. It had `--retention 6s`, and went through deletions, restores of a space and kills of a node. Of 94 points, 93 were equal.
The other had 8 more rows, all of period tables in which the snapshot had nothing left for their space. So it is the snapshot that loses expired rows while it is read.
A saved header [allows for that](bugs/a-backup-lost-expired-keys-without-saying-so.md).

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Backups: continuous backup**

This takes everything once, and then adds a **point** with the changes every 20 s. Run it as a service, with a token that lasts (`tidewell token --admin --expires 365d`), and alert when `min(tidewell_backup_age_seconds)` is absent or above 60.

- It outlasts outages and [upgrades](../docs/upgrades.md#steps), ends when its token is refused, and goes on where it stopped when run again. No point is taken while a shard is unavailable.
- Stores keep unread changes for six hours: at most the larger of 2 GiB and twice their data, and none on a nearly full disk. A shard whose changes are gone is read whole, which delays that point.
- `--keep` deletes what no moment within that time needs. Time in which the command was stopped or slow may not count. Without it, nothing is deleted. The place needs room for at least two whole copies, and the changes of that time. Never let the bucket expire files: new points need old ones.
- It takes everything anew if a needed file is missing or damaged. It lists them every hour, and reads them all at its start and every day.
- It lowered a saturated cluster's rate by [8% in one trial](fifth-release-figures.md#other-workloads).
- Of two commands on one place, one stops with an error. A new cluster needs a new place.

`restore` takes the latest point. With `--at`, it takes the last one not after `"2027-03-01 14:30"` (local time), `2027-03-01T13:30Z` or `"10m ago"`. That may be much older, if the command was not running. Backups and points go by the [cluster's time](../docs/time.md). While clocks disagree, a running command counts on from the last sure time, and a new one takes the latest that is possible. Points that turn out to be dated ahead get the time at which that showed. "Ago" goes by your clock.
