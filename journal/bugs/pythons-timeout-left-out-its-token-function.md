# Python's timeout left out its token function

**Found by** a tester of the clients. With `timeout=1` and a function of 4 s, 200 calls took over 4 s and asked for 200 tokens.

**Cause.** Each call awaited the function by itself, without its deadline.

**Fix.** Calls share one renewal, wait for it until their deadline, and send nothing after that. The blocking client runs the function on the caller's thread, whose state it may need, so that one caller waits it out.

**Test.** `test_calls_share_one_renewal_…`, `test_nothing_is_first_sent_after_the_timeout`.
