# A request was given up after 40 s

**Found by** a tester of the connectors: nine 503s, and then one with `Retry-After: 3600`.

**Cause.** The rule compared the next attempt's time with the hour.

**Fix.** It compares a time that has surely come with the latest at which the request may have begun. So one wrong clock cannot end it early either. The last backoff is shortened to end on the hour.

**Cost.** A request can stay for up to an hour more, if its server asks for that.

**Test.** `a_wait_that_ends_after_the_hour_is_followed_by_the_attempt_that_was_asked_for`.
