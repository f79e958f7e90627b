# An index's rebuild ran inside another job's turn, and stopped the space

**Found by** a tester of derived values. An index over 100,000 cached documents was rebuilt after a change of code, while another program's handler kept losing to a client. All handlers and direct writes stopped for 1.1 to 1.7 s, and for 7 to 10 s with a slow key. docs/indexes.md promises that only the index's readers wait.

**Cause.** A closing had no budget and no end during a turn, whichever jobs were ready. A scan lines up again after each batch. With its documents cached and its rows unchanged it never waits, so the closing lasted as long as the scan.

**Fix.** The closing has its usual budget once the only ready jobs are scans without a shield. Such a scan is not put first for the turn's favourite either, which would keep the other jobs from finishing. A batch that is itself starved has a shield, and still gets the turn.

**Cost.** Under contention a rebuild takes longer, as it shares the thread. During a scan, a turn's wave may leave derived values stale that nobody waits for, as any other wave may.

**Test.** `a_rebuild_does_not_run_to_its_end_inside_the_turn_of_another_job`, in `scheduler/indexes.rs`.
