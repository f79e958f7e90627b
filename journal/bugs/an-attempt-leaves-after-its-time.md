# An attempt leaves after its `forMs`

**Found by** the check of 0.6.0.

**How it showed.** With `forMs: 1000`, and a leader that had no majority for a second, the third attempt reached its server 1,557 ms after the first.

**Cause.** `end_of_retries` judges an attempt in the write that counts it. The attempt leaves only once that write has committed, so that no crash brings more attempts than were counted. Nothing looks at the time again, so it is late by as long as the commit waits.

**Fix.** Each attempt but the first carries its deadline, by the monotonic clock. The store looks at it when the commit lets the attempt out, and the sender again once it has its connection. A late one ends as unsent, and does not count. Only a freeze between that look and the write is left.

The lab's checker had allowed ten seconds, and any freeze since the first attempt. It now allows half a second, and only a freeze at the last.

**Tests.** `an_attempt_whose_commit_is_slow_does_not_leave_after_its_for_ms`, `an_attempt_that_its_deadline_leaves_unsent_does_not_count`.
