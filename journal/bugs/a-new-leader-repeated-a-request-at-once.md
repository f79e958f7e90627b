# A new leader repeated a request at once

**Found by** a tester who checked a record against the promises.

**How it showed.** After a handover, a request's next attempt came 212 ms after a 503, where the manual promises 500.

**Cause.** Nothing is written when an attempt starts. If its leader did not live to record the answer, the next found the request overdue.

**Fix.** A request that was due under an earlier leader counts as having failed at the takeover, and is put off by its wait. The new time is stored, so further changes of leader do not begin the wait anew.

**Cost.** A request that had no attempt yet is 250 ms later. A `Retry-After` in an answer that was lost with its leader cannot be heeded.

**Test.** `a_new_leader_waits_before_it_repeats_an_attempt`.
