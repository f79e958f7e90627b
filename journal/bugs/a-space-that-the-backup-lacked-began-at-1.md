# A space that the backup lacked began at seq 1 again

**Found by** the work on [two restores of one backup](two-restores-gave-out-the-same-versions.md), which left it as a known issue.

**How it showed.** A client held a version of a space that was first written after the backup. In the restored cluster, its `If-Match` fitted other contents.

**Cause.** A restore made seqs leap through each space's header, and the new cluster has no header of such a space. The same held for a space that the backup had with no write, such as one that kept only the key of a 412.

| Where to keep the leap | Verdict |
|---|---|
| In every cluster's first write | All users would get long versions. |
| In the map | A shard's leader may have an old map. |
| In the shard's headers, like the age clock | Half of a split may have no header. |
| In the shard's generation, as an era | Chosen. It is in the log, and splits and takeovers already carry it on. |

**Fix.** Before it writes, `restore` has each shard's leader commit a layout of a later era. A missing header is of the first era, so its first write leaps. Each lane answers only once it has the new generation, and counts its spaces in that answer. So a space that a client began earlier makes the command refuse, and one that is begun later leaps.

A restore from disk snapshots and a takeover already begin an era, so spaces that they lack leap as well: `a_space_whose_first_write_is_lost_with_a_snapshot_or_a_majority_gives_out_no_version_again`.

**Cost.** One log entry for each shard. All spaces of a restored cluster have versions above 2^32.

**Tests.** `no_version_of_a_space_that_the_backup_lacks_matches_in_the_restored_cluster_whoever_leads`, `a_space_that_the_backup_lacks_or_has_unwritten_gives_out_no_version_of_the_old_cluster`, and `an_era_that_was_asked_for_passes_to_both_halves_of_a_split_and_a_loss_of_power_begins_a_later_one`.
