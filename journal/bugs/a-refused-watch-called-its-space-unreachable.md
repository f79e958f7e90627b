# A refused watch called its space unreachable

**Found by** a tester, on a nearly full disk.

**Cause.** A watch repeats a refused read for 10 s, and then always gave the error for silence.

**Fix.** If the last answer was a 429, the watch ends with that. Clients watch again after either, so it costs nothing.

**Test.** `a_watch_whose_reads_keep_being_refused_ends_with_that_refusal`.
