# A short `timeoutMs` ended handshakes

**Found by** a tester of the connectors. With 1,000 ms, over a link whose handshake took 1.2 s, a request never arrived.

**Cause.** Until it had a connection, an attempt counted as silent from its start. The 30 s for connecting covered only TCP.

**Fix.** The look-up, TCP and TLS share 30 s. The patience for an answer is made from a connection, so it cannot begin before there is one.

**Cost.** A request with a short timeout holds its place for 30 s at a host that cannot be reached.

**Test.** `a_short_timeout_does_not_end_a_handshake`.
