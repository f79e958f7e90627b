# Timekeeping kept old times as proof

**Found by** testers of four successive fixes, each of which left or brought a hole: [a restart](a-restart-ends-a-doubt-on-the-wrong-time.md), [half of the stores down](a-jump-is-ignored-without-a-majority.md), [a cut link](a-jump-beside-a-cut-link-makes-timers-late.md) and [machines that start alike](wrong-clocks-without-a-majority.md).

**Cause.** A node was sure of a time on grounds that prove nothing: a time that was confirmed earlier, four neighbours that agree, or no clock that disagrees. Those shortcuts existed because a timer that was set in doubt was late by the whole doubt, and could not be set at all without a late bound.

**Fix.** One rule replaces them. If at most `n` clocks are wrong, any `n + 1` include a right one, so clocks that were all read within one round bound the time (`timekeeping/round.rs`). Fewer prove nothing. A jump of any clock starts a new round, and only the early bound outlasts it. Another node can ask on a node's behalf, but only after the question. The time on which clocks last agreed is now just the guess that programs see.

A doubt is made cheap instead of rare. A timer that is set in doubt is held (`effects/held_timers.rs`). It goes by its leader's monotonic clock, and gets a date once the time is known.

Round trips count towards the bounds, and a timer's two readings may each be half a second off. Before, two clocks that were each just within a second of the majority could make a timer nearly 2 s early.

**What failed.** At first any timer that was set in doubt was held, and an event that was accepted without a proven early bound could cancel any timer. Both let late events cancel timers after a plain restart of two stores, which `events_run_again_after_two_of_three_stores_restart` showed. So a cancel went by the clocks that were heard. That let [a cancel miss its timer](a-cancel-missed-its-timer-under-fast-clocks.md) if they were a minority and all ahead.

**Considered.** The age clock for held timers: a restore gives a space another shard's age.

**Cost.**

- With over half of the stores' machines down and not removed, deletions get 503. Timers that have a date wait under a leader that has restarted since. Only [those that hold copies](stores-that-were-gone-stopped-timers.md) count for that.
- Beside a dead store, a clock that is behind makes dated timers late by as much, until it is set or the store returns.
- A held timer takes a second write, and a new id. Its delay counts from its handler's commit, and an event can cancel it until it fires. Answers that take over half a second also move the last moment for a cancel.
- A small cluster asks every second instead of every 5 s. In a large one, about four stores ask all others twice a second, and all nodes link to three of them. That has run with 120 machines in the model, and not on a real fleet.
- One byte in each header and each pending event.

**Tests.** `node/src/timekeeping/tests/random.rs` asserts that no timer is early and no doubt outlasts the faults, under wrong, jumping and suspended clocks, pauses, restarts, deaths, cut links and late messages. The former rules fail it in 997 of 1,000 seeds, and these passed 20,000. It excuses only [the moment after a missed suspend](a-missed-suspend-is-believed-for-a-moment.md). The other tests of that folder, and the last five of `store/tests/shard/timers.rs`, show single cases.
