# A late renewal ended all watches

**Found by** a tester of the clients. A token function kept its token by a clock that was 1 s slow, and all watches ended with "the token has expired".

**Cause.** A 401 allowed one renewal, at once.

**Fix.** While nodes find its tokens too old or too young, the function has the client's timeout to give a good one, in both packages. So a function that never does ends its watches 30 s later than before.

**Test.** `a watch outlasts a token function that renews late`, `test_a_token_function_may_fail_and_renew_late`.
