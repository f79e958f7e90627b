# Damage to cold data lay unseen until a second fault met it

**Found by** a reading of the code; the manual warned of it.

**How it showed.** Only a read or a compaction checked a block. The same cold document could go bad on every disk in turn, with no sign.

**Fix.** Each store reads its whole log and state once a day, and has what is damaged replaced. A store that must give up a damaged state keeps its log, so that two may do so at once. [The scrub](../scrub.md) has the options and what failed.

**What it cost.** A store reads at least 8 MiB a second during a pass. Its effect on latency under load has not been measured.

**Tests.** `api/scrub.rs` with real processes, `two_stores_that_give_up_their_states_at_once_and_keep_their_logs_lose_nothing`, and
`a_state_that_is_given_up_costs_the_next_start_its_rows_but_not_its_log`.
