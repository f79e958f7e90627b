# A wide reading hides a clock's fall

**Found by** a tester of [the narrower allowance](a-fallen-clock-lets-late-cancels-count.md), on real processes.

**How it showed.** A leader's clocks missed a short suspend, and it stamped sends at once. It was then stopped, and other stores judged cancels that came about 125 ms before their sends were due. Those lost.

**Causes.**

- The next leader's question had waited through the suspend. That reading agrees with the clock both before and after it, and each reading was compared only with the last, so no fall showed.
- With one of three stores down, the next leader's own step had covered those stamps, until [its recorded lag](a-lag-was-allowed-for-twice.md) cancelled the step. The sleeper's first stamps had no lag.
- The allowance ended when the fall was seen. But the sleeper goes by its old time until its own next question is answered. A new test found that.
- All that was known of a fall was in the memory of those who had seen it. A store that restarted forgot it. Among over eight stores, the next leader need not be among the sleeper's neighbours at all, which follows from the code.

**Fix.** A fall is measured from the last reading that left none open, and covers three more seconds of stamps. The cancelled part of a step still counts for other nodes' stamps. From version 7, a leader logs the spans of stamps that may be early in a row of its shard, which later leaders and both halves of a split go by. Backups leave that row out.

| Three real stores | Timely cancels that lost before | After |
|---|---|---|
| A suspend of 800 ms, and a handover | 44 of 52, in 7 of 8 runs | 0 of 34, in 5 runs |
| The same, and both other stores restart before the handover | 36 of 36, in 5 runs | 0 of 17, in 3 runs |
| A suspend of 370 ms while one store is down | 12 of 37, before the second cause was mended | 0 of 144, in 12 runs |

Those sends no longer arrive. They are [listed](../cancels-in-doubt.md), since no node can tell such a cancel from a late one.

**Tests.** `readings_that_wait_through_a_suspend_…`, `all_allow_for_every_early_stamp_of_a_sleeper_…`, `a_cancel_is_open_only_as_far_as_…`, `a_lag_that_this_node_has_recorded_…` and `a_step_covers_stamps_that_precede_…`.

**What stays.** The sleeper may die before it has read another clock, which takes up to a second, and before its next leader has read the sleeper's. A follower then has seen only an append that came late, as over a slow link, and a cancel that seems late. To doubt the last stamps of every lost leader [was tried before](../open-cancels.md#what-no-rule-can-settle), and left cancels to the operator after plain crashes. The test is `known_issue_a_leader_that_dies_just_after_a_missed_suspend_…`.
