# A broken tunnel counted as an unsent write

**Found by** a tester of the clients. A proxy wrote its 502 into a TLS tunnel after a post had arrived. The command ended with "no secure connection", and no doubt.

**Cause.** The same error of TLS comes from a port without TLS, and was always taken for that.

**Fix.** The connector marks the errors of the handshake, and only those count as unsent.

**Test.** `a_secure_connection_that_breaks_after_its_handshake_is_tried_again`.
