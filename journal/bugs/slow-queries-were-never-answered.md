# Slow queries were never answered

**Found by** a tester of reads. Ten clients of a 0.3 s query got only 429s. During an index's build, its query's callers got reads of unrelated values refused.

**Cause.** A node gave a holder 700 ms, and then sent the same query again. The holder never dropped one, so each call cost three runs and three of the space's 4,096 places. Long runs took turns by the slice, so none ended before its asker had gone.

**Fix.** A query is sent once, with its asker's patience, and is dropped after that. While it waits, the node asks the store every 700 ms whether the lease has moved. The oldest long query with 2 s left gets every other slice. A full space turns away its oldest blocked read, and not the new one.

**What failed.** At first the lead went to whichever query was preempted next. Newcomers then passed the old ones, and 23 of 61 calls got 503.

**Cost.** A query that is lost without its link breaking gets 503 after 5 s, where it was sent again.

**Tests.** `twice_as_many_slow_queries_as_fit_their_patience_…`, `reads_that_wait_for_one_value_leave_room_for_a_read_of_another`, `a_silent_holder_is_asked_once_…`.
