# A store that was named alone was not fenced

**Found by** a tester of the operator's tools, in [the fix for salvaged copies](a-salvaged-store-deleted-a-split-off-shards-last-rows.md).

**How it showed.** A store died, a shard split, and the new half lost its three stores, which a recovery fenced. The first store's disk turned up, and the operator named only it to `cluster recover --accept-data-loss`. It was not fenced, joined, and deleted the last rows of that half: 5 to 12 of 100 documents. The output did not say whether anybody was fenced.

**Cause.** The three fenced stores counted as silent unless they were named again, so no group counted as lost.

**Fix.** The named stores are also fenced if a group waits only for stores that are already fenced. That holds for a group with a survivor too, such as an earlier salvaged copy. The answer has a field `fenced`, which the command prints.

**Rejected.** To take a group over without such stores unless they are named. A fence outlasts its store's return, and a node that has restarted cannot tell that it returned. The takeover could then leave out a store that is only cut off and has newer writes. `cluster resume` refuses for the same reason, and says whom to name.

**Cost.** A named store is fenced in a few more cases, and then needs a salvage or an empty folder.

**Tests.** `a_named_store_is_fenced_if_the_other_members_were_fenced_earlier`. The tests in `repairs/fenced.rs` check the new field. `the_members_of_a_shard_with_no_survivor_are_fenced_…` had been narrowed to one shard, and looks at the whole map again.

**Seen to fail.** Of the tests of the fix for salvaged copies, `the_members_of_a_shard_with_no_survivor_are_fenced_…` fails if fencing depends on how many stores answer, as it did before, or if a dry run fences. `a_copy_is_superseded_…` fails if no copy is superseded, or one is in a dry run, across a gap, or by the control group's leader. Both passed when the member ignored their results, and when `cluster resume` superseded a copy. `a_recovery_that_takes_nothing_over_fences_…` and `only_a_recovery_tells_a_store_that_its_copy_is_superseded` were added, and fail in those cases.

**Later.** Once copies kept such rows by themselves, [only heirs made fences](../fencing.md#fences-made-by-the-heir). This rule went with its tests, and `a_named_store_whose_copies_nobody_took_over_…` plays the case.
