# Wrong clocks gave wrong answers where a node had not heard a majority

**Found by** a tester of the core, in three ways.

**How it showed.**

1. One of three stores was down, and a second restarted with a wrong clock. If that was ahead, cancelled timers fired and fresh keys got `key_expired`. If it was behind, timers of 30 minutes fired within seconds.
2. Three of seven clocks jumped ahead, and timers fired early, also on machines whose clocks were right.
3. All clocks stepped together, as after a suspend. Timers that were set in the next 5 s were early by the step.

**Cause.** A node took the median of five clocks for the truth, however few it had heard and however old their answers. Its doubt beside a single rival held back only the firing of timers, and only in one direction.

**Fix.** `timekeeping/comparison.rs` goes by a majority of all machines, which it asks only once clocks differ. It objects to nodes that go by another time, since their neighbours may be as wrong as they are. Answers also carry the time that their sender has had confirmed, which settles the first case without the third store. A jump of the node's own clock voids all that the monotonic clock carried forward, and its lanes wait up to half a second for new answers.

What is left is an interval, `Now::doubt`, which each event keeps. Timers fire and cancels are judged by its start, and delays count from its end. A key that has expired only by the later time is taken if the earlier calls it brand new, and otherwise gets 503. So do a deletion, and a token that would be barred for good.

**Cost.** Two bytes in each pending event. No more messages while clocks agree. While they differ, each node that notices asks every node once a minute, so a wrong zone or a suspend of all makes every node link to every other. A timer that is set in doubt can be late by the whole difference. Programs and the check of `exp` see the node's own time meanwhile.

This fix brought [regressions](clocks-that-were-set-right-were-not-followed.md), whose fix changed whose clocks count.

**What stayed open.** Machines that started with the same wrong time and heard no other believed it. [Rounds](timekeeping-kept-old-times-as-proof.md) and held timers mended that.

**Tests.** Those of `node/src/timekeeping/tests/`; `two_machines_that_start_with_different_times_take_fresh_keys_and_honour_cancels`; in the store, `an_event_that_may_have_been_accepted_in_time_cancels`, `a_delay_counts_from_the_latest_time_…`, `a_leader_in_doubt_of_the_time_…` and `a_leader_that_may_be_behind_bars_no_token_for_good`.
