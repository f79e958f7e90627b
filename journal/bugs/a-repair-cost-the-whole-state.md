# The repair of one block cost the whole state, at the worst moment

**Found by** a tester of the core, in two ways.

**How it showed.** A store died while another replaced a damaged copy. That one then set its whole state aside, and every shard waited for the dead store. And three stores that had each repaired one block set their states aside in the same second, which left no copy of any shard.

**Cause.** The rows that a repair drops were compacted at once. That met the bad block, and the next write gave up the state with no regard for the other copies. The scrub does look at them, but took a voter that had just died for a sound one.

**Fix.** A store that has met a damaged block, or starts with a damaged copy, compacts no dropped or deleted rows. The scrub gives the state up only while it hears all voters.

**What it cost.** Such a store frees disk only by ordinary compactions, until its next start.

**Second fix.** The bad file still stayed after a failed read, while the store called itself ready, so three faults in turn added up. The store now lists such a file in `state/BAD_FILES`, is not ready while the file is in use, and gives up its state once the scrub's guard has held for 2 to 8 s. The guard also asks for a leader in each group, since two voters without a state are not silent, and for caught-up voters in the groups that the store leads. A bad block that a read finds now costs a restart and a fetch of the whole state, and beside a silent voter the store stays unready. With fewer than three voters the file stays, and the store is ready.

**Third fix.** [Compactions no longer cost the state, and stores take turns](a-compaction-cost-every-state.md).

**Fourth fix.** A voter that died just as the state was set aside was still waited for. The emptied copies no longer knew their members, so no quorum could confirm their tickets. The new state now keeps the groups' records, marked as partial, and each copy recovers as one that lagged and had dropped its rows for a snapshot. The store flushes when it asks for its turn, so that new shards have a record.

**Fifth fix.** The copy still waited if the one other voter had missed an election or a write, since that one's rows were older than its own had been. It now goes back to that state, installs it, and applies its own log again. That is a last resort, since it reads those entries into memory. `a_store_without_its_state_goes_on_from_older_rows_and_its_own_log_beside_a_dead_voter` fails without it.

**Sixth fix.** A running store has each file's footer in memory, so it can mostly read records that a start cannot. It notes them in `state/RECORDS` as it gives up, and a later write voids that note. The test is `the_records_outlast_damage_at_the_end_of_a_file_…`.

**Seventh fix.** The copy still waited if a start could not read the records, as after damage at the end of any file. From `finalize` on, the log has each record as of its last change of layout, and a start that is proved current takes those if the state has none.
It also waited if the other voter had missed a split or a change of members, since it cannot go back past those. That voter now fetches the log of the copy without rows and applies it. A copy that has only lagged still vouches for the shards that split off meanwhile.
And followers [keep the log](a-silent-leader-and-a-damaged-copy.md) for a voter that lags. The test is `a_store_without_its_state_or_records_goes_on_…`. Each change of layout now writes all of a store's records to its log.

**What is left.** After a reboot the store [cannot tell its disk from an old one](a-restart-in-a-split-waited-for-a-dead-voter.md), with or without its state. And if the other voter has missed more than the log holds, no running store has the writes between.

**Tests.** `a_bad_block_that_a_read_has_found_does_not_stay_…`, `a_file_in_which_a_read_has_failed_…`, `states_that_all_stores_have_set_aside_can_be_moved_back`, `dropping_a_damaged_copys_rows_does_not_cost_the_whole_state` and `a_state_is_given_up_before_its_replacement_ends_…`. The fourth fix has `a_store_that_has_given_up_its_state_goes_on_beside_a_dead_voter` and `a_state_that_is_set_aside_leaves_its_records_behind`, and is among the random faults of the replicas' simulation.
The first of those two fails if the copy does not count as lagging, or the flush before a turn is left out, and the second if no records are kept. `a_state_is_given_up_before_…` fails if the other stores' condition is ignored, and `a_state_that_is_given_up_costs_…` if the log goes too.
