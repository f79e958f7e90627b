# A clock that was set nearly right kept its old time as a rival

**Found by** a tester of webhooks. A clock was corrected from an hour behind to 3 s behind, and stale deliveries kept getting 503 in place of 401.

**Cause.** All times that an outvoted clock had shown were kept for as long as it differed at all.

**Fix.** A time that it has jumped from is kept for five minutes, like one that most clocks have left.

**Cost.** None.

**Test.** `a_clock_that_is_set_nearly_right_…`.
