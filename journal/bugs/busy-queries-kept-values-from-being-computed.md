# Busy queries kept derived values from being computed

**Found by** a model that tried imports beside readers, on real processes. Twelve clients repeated a query of about 30 ms in a space with 40 followed values. After an import, a write waited for as long as the queries went on, which was 20 s. So it did under 0.3.0.

**Cause.** A value that one wave had gone without was started only when no reader was ready. Others were started only while fewer than four runs were preempted, and queries counted toward those. So no `onChange` of such a value fired, and the barrier never opened.

**Fix.** Only runs that nobody waits for count. While none of those is preempted, values that a wave has left go ahead of long runs for half of a closing's budget, and one in each closing goes ahead of short reads too. The write now waited 1 to 4 s, on a development build and a crowded machine.

**Left.** Values share the thread with the queries, so they take longer the more of those there are.

**Test.** `queries_that_never_leave_the_thread_idle_keep_no_trigger_from_firing`.
