# Plain HTTP needed certificates

Found by a review. On a machine with no CA certificates, no request was ever sent.

**Cause.** One client served both schemes, and could not be built.

**Fix.** `http://` has a client of its own, which loads none.

**Test.** `cli/tests/api/connections.rs`: `plain_http_needs_no_certificates`. The test of loading them again now uses `https://`.
