# A doubt gives events and new schedules a wrong time

**[Fixed later](a-handler-committed-a-disputed-time.md),** which replaced the tests below. Found by reading the manual against the guarantees. With one clock wrong and another machine down, a handler's `Date.now()` can be off, and a new schedule can tick for a time before its deploy.

**Cause.** Both go by the likeliest time. That is the one on which clocks last agreed, so it is right unless the leader has started, slept or drifted since.

**Not built.** Two clocks cannot tell which is right, so the only right answer for a run that reads the time is to wait until a third is back. That needs a new way to park a run. Arming a schedule by the latest possible time would skip ticks after any slow answer. It would have to store its deploy's moment, and choose the first tick once the time is known.

**Test.** `store/tests/shard/schedules.rs`: `known_issue_an_event_that_is_accepted_in_a_doubt_…`, `known_issue_a_schedule_that_is_deployed_in_a_doubt_…`.
