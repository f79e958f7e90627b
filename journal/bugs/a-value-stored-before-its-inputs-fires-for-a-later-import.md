# A value that was stored before its inputs fired for a later import

**Found by** a developer in the scheduler's harness, while interrupting each wave of a [cycle that a full wave splits](a-stuck-value-fired-by-the-later-write.md). It needs no cycle. It has not been shown on real processes. One case is **still open**.

**How it showed.** A full wave stored a followed value, and left some of the derived values that it reads for later. The lease moved before those were stored, and a load that they need then failed for good. A commit that skips triggers changed the value meanwhile. Once the load was mended, the value fired `onChange` for that commit alone. So did a value that its new inputs had left as it was, and after a wave without room for its marks, any followed value.

**Cause.** The new holder cannot tell a value that is ahead of its stale inputs from one that is behind them, so it gave the stuck value an ordinary stale mark. The store takes a mark from before an import to mean that an ordinary write may be owed, and fires.

**Fix.** A wave that leaves something out vouches for the values that it leaves right, as stretches of ids in one row. The holder's next wave replaces that row. Only a new holder's first wave makes it count: the store then takes notes from the change rows, which still hold every write since, and mutes the next marks of those values as of that wave. From there they are judged like any muted value. The new holder marks the followed values that it doubts at once, so the row soon goes. Both sides are in files named `vouching.rs`. A muted mark fires in any case if no commit has skipped triggers, so a space without imports takes no risk.

**What was ruled out, without building it.** To send every followed value after its inputs would let steady writes starve it. To give it a muted mark as it goes ahead would make ordinary full waves take notes, and put that judgement on the path of every trigger.

**What failed.** The first version lost ordinary writes' triggers in 3 of about 6,000 new random histories. An import after the write had changed what the value reads, so the store no longer came across the write. That was [an older bug](a-second-import-hid-a-write.md), which the fix had widened.

**Cost.** In a space with followed values, a full wave looks at every derived value, and writes one more row. After a handover that finds stale marks, the followed values above them run again even if their inputs turn out unchanged, go after those inputs, and make the store note writes until they are stored.

**Still open.** A wave does not vouch for a value if it also leaves out a changed list of inputs that the value rests on. The store could not tell which later writes that value is owed, and to lose one is worse. Nor does it vouch beyond 4 MiB of ids, which takes tens of thousands of followed values that are right and behind by turns. Those values fire as before. Left to try: vouch for the first kind too, but only until any ordinary write comes. That would help only in a quiet space.

**Tests.** `split_waves::a_value_that_…` move the lease after each wave, and write at each step of two handovers. `an_import_that_changes_what_a_value_reads_…` and `random::triggers_hear_of_each_write_through_handovers_…` look for lost triggers. `known_issue_a_value_that_is_stored_before_…` shows the open case.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
