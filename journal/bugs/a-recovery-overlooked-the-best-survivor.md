# A recovery overlooked the best survivor

**Found by** a tester of the operator's tools. One store was down until its copies had moved to a fourth. Two others were lost, and the first returned. `cluster recover` went on from its old copies, although the fourth had every write. Some spaces lost writes, and others stayed at 503.

**Cause.** The survey asked only the stores in the asked node's map, and waited only for the members that the stale copy knew.

**Fix.** The survey fetches each answering store's map, and asks every store that any map, executor or caller names. Stores that miss the controller call on each other, so a returning one hears of newcomers. Nothing is taken over while any unnamed store is silent.

**Cost.** Every store that is down must be started or named, even one without a copy of the group. Naming it fences its stale copies, so a shard that only it has then takes a salvage. A store that no running node knows, and that reaches none, still cannot be waited for.

**Tests.** `a_recovery_finds_a_survivor_that_the_asked_store_has_never_heard_of`, `a_recovery_takes_nothing_over_while_an_unnamed_store_is_silent`.
