# A derived value that nobody read held its space's writes most of the time

**Found by** a tester of the core. A value had 2 s of new loads after each write of one document, and no reader or trigger. That document's writer was held for 23 s of 30. 0.2.0 does the same.

**Cause.** Only the CPU time of the last attempt earned a rest. So the next job began at once, lost three times, and took turns again.

**Fix.** A job that has waited for loads, and that nothing waits for, rests for four times the time since it first asked for a turn, of which up to 20 s count. A read or a handler ends the rest, and so does the space's first trigger on derived values.

**Cost.** A read that comes during the rest waits for the evaluation, also if the writes have stopped.

**Still open.** A space with any trigger on derived values takes no such rest. A followed value may come to need any other, does not end its rest, and has writers waiting for it. Letting it end the rests of its inputs was not tried.

**Tests.** In `lab/tests/scheduler/queries.rs`: `a_value_with_slow_loads_that_nobody_reads_…` and `known_issue_an_unread_value_beside_a_followed_one_…`.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
