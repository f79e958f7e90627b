# Trace headers made a request's head too large

**Found by** a tester of the rebuilt requests.

**How it showed.** A post had a `tracestate` of 502 bytes, and its run made a request with a header of 32,400. The run was accepted, and the request was given up as too large.

**Cause.** The store adds a post's trace headers after the run has counted the head. It counts again for the sake of secrets' values, and took those headers in.

**Fix.** The second count leaves them out. They have a bound of their own.

**Test.** `the_trace_headers_of_a_post_make_no_head_too_large`.
