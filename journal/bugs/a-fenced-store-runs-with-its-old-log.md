# A fenced store ran with its old log

**Found by** a tester of the disks.

**How it showed.** A store was named as lost and had yet to hear of it. It started with `DAMAGED` for its state and no `map`. It set the state aside, kept its log, joined and led shards, in 3 of 3 runs. After its state was moved back it still ran, and `cluster salvage` said that it was not fenced. No loss or wrong answer was seen. A forked log was not tried.

**Cause.** `held_copies` counted only states, so the store's badge called it empty beside a kept log.

**Fix.** A group's log counts too, and so do partial rows. The same flag has three other uses, and each is right for a log as well. The store stays bound to the cluster and the fences in its label. `cluster init` founds nothing over it. And seeds that have all lost their maps redraw one with it, which founds no group.

**Cost.** None known.

**Tests.** `a_store_without_map_and_state_is_fenced_for_its_log`, with and without the groups' records, and `a_store_without_map_and_state_comes_back_if_it_is_not_fenced`.
