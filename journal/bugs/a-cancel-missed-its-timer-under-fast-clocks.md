# A cancel missed its timer under fast clocks

**Found by** a tester of [the new timekeeping](timekeeping-kept-old-times-as-proof.md). Five machines restarted, and two came up first, 25 h ahead. Of 40 timers of ten minutes, 16 outlived a cancel that was confirmed.

**Cause.** A leader that had heard under half of the clocks stamped events by those, and a cancel went by the stamp. Before that, such an event could cancel any timer, so late events cancelled timers after a plain restart. The leader cannot tell the two cases apart.

**Fix.** Such a leader accepts no event for which the answer could matter (`effects/unknown_time.rs`). It refuses while a timer with a key has a date ([at first](a-late-cancel-counted-under-slow-clocks.md), only an overdue one), and while an event with a known time is pending, since that may yet set one. Every event that it does accept is in time, so a cancel needs no guess.

**Considered.** Judging the event once the time is known, by the monotonic clock. If the leader restarts first and the timer falls due meanwhile, nothing is left to judge by.

**Cost.** Until the leader has heard half of the machines, those spaces answer posts, and writes that fire triggers, with 503. Their incoming effects, runs that fire triggers and requests with `replyTo` wait, and a request that was under way is sent once more. That is a moment after a start as a rule, but it lasts [while over half of the machines with copies are down](stores-that-were-gone-stopped-timers.md). Over 256 dated timers count as one with a key.

**Tests.** `store/tests/shard/unknown_time.rs`. It replaces three tests that accepted such a cancel and then judged it.
With the check in `events/queue.rs` taken out, five of its seven tests fail. The other two show events that must be accepted.
