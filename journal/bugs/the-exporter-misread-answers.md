# The exporter misread a collector's answers

Found by a tester of the export. It followed no 308, ignored a date in `Retry-After`, logged no partial success, and counted a web page as sent. One answer of 1.5 GiB took a node to 2 GiB.

**Cause.** Only the usual answers were provided for.

**Fix.** It follows 307 and 308 within the collector's origin, since another must not get its key. It reads 64 KiB of an answer, and gives a host's addresses 5 s to connect.

**Test.** `cli/tests/api/otlp.rs`: `a_redirect_is_followed_…`, and `node/src/traces/collector.rs`.
