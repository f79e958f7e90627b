# The repair of one block cost the whole state, at the worst moment

**Found by** a tester of the core, in two ways.

**How it showed.** A store died while another replaced a damaged copy. That one then set its whole state aside, and every shard waited for the dead store. And three stores that had each repaired one block set their states aside in the same second, which left no copy of any shard.

**Cause.** The rows that a repair drops were compacted at once. That met the bad block, and the next write gave up the state with no regard for the other copies. The scrub does look at them, but took a voter that had just died for a sound one.

**Fix.** A store that has met a damaged block, or starts with a damaged copy, compacts no dropped or deleted rows. The scrub gives the state up only while it hears all voters.

**What it cost.** Such a store frees disk only by ordinary compactions, until its next start.

**What is left.**

| Issue | Why |
|---|---|
| The bad file stays after a failed read, and an ordinary compaction, or a deletion's after a restart, that meets it still gives up the state. Three stores can do so at once, since they take the same writes: with the fix, the tester's script had all three meet their blocks within 0.1 s, and it passed only because one noticed 2 s later. | Giving the state up right after each repair would line up stores that repair at the same time. It needs an agreement on who goes first, or a store that serves snapshots from the state that it has set aside. Neither was built. The tester got all rows back once, by stopping the stores and moving each `corrupt-N/state` back. |
| A voter that dies after the scrub's check, or beside a store whose compaction has met the damage, is waited for. | A copy without a state does not take the proof that its log is current. Letting it recover as one that lags was not tried. |

**Tests.** `dropping_a_damaged_copys_rows_does_not_cost_the_whole_state` and `a_state_is_given_up_before_its_replacement_ends_…`. What is left has `known_issue_an_ordinary_compaction_that_meets_a_bad_block_gives_up_every_copy` and `known_issue_a_store_without_its_state_waits_for_a_dead_voter`.
