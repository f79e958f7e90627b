# A seed did not repeat itself on a busy host

Found by the full checks, at a load of 600 on 32 cores. `a_seed_repeats_itself_message_for_message` failed for seeds 5 and 7, and the same binary passed at a high priority.

**Cause.** A node that has just started holds requests for up to 5 s, until it hears another machine's clock. The gateway slept by the runtime's clock, but measured the 5 s by the real one. So in the simulator a fast host never ended the wait, and a slow one ended it at any simulated time. In a real node the two clocks are one.

**Fix.** The gateway measures by the runtime's clock. Seeds now also see the wait run out. The test names the fingerprints, counts and marks that differ.

**What failed.** Short pauses, six stalls of 5 s and 24 processes on two cores all gave equal traces. A preloaded `clock_gettime` that ran `CLOCK_MONOTONIC` 100 times as fast showed it at once, in seeds 0, 5 and 7. At 1,000 times, seeds 8 and 9 failed too.

**Test.** `gateway/tests/slow_clients/main.rs`: `the_wait_for_another_machines_time_goes_by_the_runtimes_clock`.
