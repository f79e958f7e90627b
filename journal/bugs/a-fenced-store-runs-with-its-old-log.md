# A fenced store runs with its old log

**Open. Found by** a tester of the disks.

**How it shows.** A store was named as lost and has yet to hear of it. It starts with `DAMAGED` for its state and no `map`. It sets the state aside, keeps its log, joins and leads shards, in 3 of 3 runs. After its state is moved back it still runs, and `cluster salvage` says that it is not fenced. No loss or wrong answer was seen. A forked log was not tried.

**Cause.** `held_copies` counts only states, so the store's badge calls it empty beside a kept log.

**Left to try.** No fix has been tried, for lack of time. A kept log could count for the badge. The same flag also decides about founding, so it cannot simply be widened.

**Test.** `known_issue_a_fenced_store_without_map_and_state_keeps_its_log`.
