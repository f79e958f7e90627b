# A copy of a shard that was given up came back

**Found by** a tester of the operator's tools, as a lead, and shown on seven real stores. A shard was given up, and later lost all its new copies too. A disk from before was salvaged, and `cluster recover` went on from it. The former tenant's documents were back, and its tokens opened them.

**Cause.** A survey took the newest copy that was left, however far behind the map. That is right after a loss of writes, but not across a giving up. A name that has been written keeps its tenant in its header, so the takeover's generation did not protect it.

**Fix.** A copy whose generation has an earlier first tenant than the map's counts as none. The shard is then listed as having no copy, and can be given up again. A copy from before a split still serves the halves that were not given up.
The same rule keeps a survey or a roll call from taking in an old split that the map never heard of, which would have cut a former tenant's shard out of the new one.

**Cost.** No order drops a whole copy, so the next heir must be a store without an old one. If there is none, the command says to add one.

**Left.** If every store that has heard of the giving up is lost, nothing can tell of it, as after any restore of all stores from snapshots.

**Tests.** `a_former_tenants_copy_does_not_come_back_when_the_next_ones_are_lost`, and three in `control/src/salvage/give_up.rs`.
