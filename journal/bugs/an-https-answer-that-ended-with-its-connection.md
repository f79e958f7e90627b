# An HTTPS answer that ended with its connection was asked for again

Found by a tester of the clients. A server that gives no length and closes without `close_notify`, as Python's does, got the POST for an hour.

**Cause.** rustls reports such a close as an error, which counted as the network's.

**Fix.** It ends a body that has neither a length nor chunks, as in browsers. The cost: a cut in such a body shows only if it is compressed, as over plain HTTP.

**Test.** `cli/tests/api/connections.rs`: `a_close_without_tls_s_notice_…`.
