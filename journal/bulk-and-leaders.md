# Leaders in a bulk load

## The problem

Loading 40 million documents into [nine machines](nine-machines.md) changed 6 to 20 leaders without an order, always all of one store's at once. The log did not say why.
We suspected the rule that a leader hands over once its engine has taken no new work for 30 s. **That guess was wrong.**

In one run two stores resigned, 26 s apart. Each had worked at full speed until a few seconds before, so neither had waited for 30 s. But on each, the time spent waiting for the disk rose just then from 1 to between 11 and 18% of the machine, and stayed high for 20 s or more.
Their groups went over three or four heartbeats, as they do under the rule for [a slow log](replication.md#decisions), which counts for each group.

## A scale model

Three nodes of two busy cores, with `--memory 2GiB`, load 4 million documents. Disks in memory changed no leader, although the engines were behind for 16 to 21 s of 44. Nor did one fast real disk.
So each node got 6 GB of ext4 of its own, with a limit on its writes. That showed four causes, one behind another.

| Cause | Change |
|---|---|
| A second of late syncs made a leader hand over. In a bulk load every disk has such seconds, and a follower writes as much as a leader. | They do not count for 30 s after the log has taken over 24 MiB a second, or the engine has been full. If events are harmed, the planner relieves the store as ever. |
| A log that had fallen behind wrote its whole backlog before it reported a sync. That took seconds, so the leaders stepped down for a stuck disk after 1.8 s, and after 4.5 s the store fell silent. | It reports each 8 MiB. A group whose own entries are still in line goes by the log's progress. |
| Write-back and compaction told the kernel to write each megabyte, but did not wait for it. On a slowed disk a whole file then stood in line ahead of the log. | They wait for one megabyte before they send the next, so they slow down with the disk. |
| A leader with 64 MiB unsynced could not apply its last entries, so it could not hand over, and its group needed an election. | A handover may always run ahead of the log. |

A disk that ends no sync at all in a bulk load has its groups handed over after 2.7 s, to any copy that can lead. At other times that still takes a second.

## Results

Each cell is one run: the leaderships that ended without an order, and the time of the load. The host was crowded, so the times are rough. The last column is a test build.

| Disks, in MB a second | Before | Late syncs borne | And a report for each 8 MiB | And the waiting write-out |
|---|---|---|---|---|
| 150 each | 2; 56 s | | 0; 60 s | |
| 120, 250 and 250 | 8; 52 s | 24; 53 s | 0; 100 s | |
| 400 each, but one has 40 for 40 s | | | 8; 76 s | 0; 86 s |

On nine machines, 40 million documents then loaded with no change of leader, in about 125 s. The run before had 20, and took about 110 s.

**The price:** a load now goes at the pace of its slowest leader. Before, that store lost its shards, and its copies were left behind.

Sixteen of those 24 ended when another store's Raft thread ran for 0.9 s, by our reading in one round, and so missed its heartbeats. That did not recur, and was not traced.

## Not built

- **More patience, but not without end.** The first form handed over after 30 s of late syncs. In the model the long syncs came first, and a handover would have spared the disk nothing.
- **Dropping the rule of 30 s.** It fired in no run. A store that has taken no work for so long serves nobody, so it stays as the last resort.
- **Holding the writers back for the slowest log.** Each group may still be 64 MiB ahead of a copy's log, as before.

A leader that hands over without an order now logs why, and so does one that is elected in a lost leader's place.

**Tests.** `replica/tests/simulation/own_waits.rs`, and `a_backlog_is_synced_in_parts_…`. No test covers the waiting write-out, which needs a slow disk.
