# `attempts` did not replace the hour

**Found by** a tester of what leaves a space.

**How it showed.** `Retry-After: 7200` ended a request after one of its five attempts.

**Cause.** `next_wait` looked at the hour before it looked at `retry`.

**Fix.** With `attempts`, a server may ask for up to a week, the longest `forMs`. Without any bound, one wrong header would keep a request from its reply for good.

**Test.** `a_wait_that_the_server_asks_for_is_heeded_or_ends_the_request`.
