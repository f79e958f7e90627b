# A delayed send that an operator cancelled never replied

**Found by** a tester of the connectors. The program waited for ever, and no failure was listed.

**Cause.** `cancel_timer_at` ignored `replyTo`.

**Fix.** It replies `undeliverable`, through the function that also answers a forbidden send. That costs nothing else.

**Test.** `a_cancelled_timer_is_answered_with_an_error`.
