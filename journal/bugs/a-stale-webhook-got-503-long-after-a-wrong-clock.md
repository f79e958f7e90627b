# A stale webhook got 503 long after a wrong clock

**Found by** a tester's checker, on real processes. One clock was an hour behind, and was set right. A delivery that was signed 400 s ago then got 503 for minutes, and no 401.

**Cause.** Any clock that had differed in the last five minutes, by however little, [ruled out every final refusal](wrong-clocks-refused-a-webhook-for-good.md). With one clock always 2 s off, that never ended.

**A wrong guess.** We suspected that the doubt itself lingered. It ends about a second after the clock is set, also beside a dead machine. Honest deliveries, and tokens within 5 s of their end, were then answered rightly.

**Fix.** A node keeps the times that may be right if most clocks are wrong (`node/src/cores/time/rivals.rs`), and only those stand against a 401. An outvoted clock's is dropped once that clock agrees.

**Cost.** A clock that falls silent while it differs still counts for five minutes. So does a time that most clocks have left, since going wrong together looks like being set right.

**Tests.** `a_time_that_no_clock_supports_is_refused_…`, `a_clock_that_is_set_right_leaves_no_rival_time`, `the_time_of_a_silenced_clock_…`.
