# A handover loses a `Retry-After`

**Open.** **Found by** the tester who made the last recorded check. A leader was stopped during an attempt. The server answered 429 with `Retry-After: 10`, and got the request again after 0.4 s.

**Cause.** The former leader records no answer once it has handed over, and the new one waits only the backoff.

No fix was tried, and there is no test. A planned handover could wait for its attempts, but a crash cannot.
