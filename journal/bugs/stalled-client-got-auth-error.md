# A stalled client got a final AuthError for a valid token

**Found by** a tester of the clients. A process that was paused for 11 s just after its handshake lost 46 of 50 writes.

**Cause.** The node closed with 4401 both for a bad token and for one that came late.

**Fix.** A late one gets 4408, which the SDK takes for a broken connection.

**Cost.** A client of one's own sees a new close code.

**Test.** `a_late_token_is_not_called_a_bad_one`.
