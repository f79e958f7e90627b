# A doubt let stale webhooks and early repeats through

**Found by** a tester of the connectors. With one wrong clock and a machine down, a leader took a signature that was two hours old, and ignored a `Retry-After` of half an hour.

**Cause.** Both went by the leader's likeliest time. The fixes of signing and of refusals had left them out.

**Fix.** While a clock disputes the time, a signature must be fresh at the latest time, and otherwise gets 503. A wait that a server has asked for must be over at the earliest. Other requests pass up to 256 that wait so.

**Cost.** Both wait for the doubt to end even if the leader's clock is the right one.

**Left.** A wait that begins under a wrong clock can still end early once that is corrected, since its row has only a wall time. One that is no longer than the backoff counts as a backoff.

**Tests.** `a_signature_that_is_stale_by_another_clock_…`, `a_wrong_clock_does_not_end_the_wait_…`.
