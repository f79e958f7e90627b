# A handover lost a `Retry-After`

**Found by** the tester who made a recorded check. A leader was stopped during an attempt. The server answered 429 with `Retry-After: 10`, and got the request again after 0.4 s.

Other checks saw hanging attempts repeated up to 350 ms before their timeouts. All came in a cluster's first seconds, and two that began 214 ms apart were repeated in the same millisecond. That fits a takeover as the leaders were first spread, which no record lists as a fault.

**Cause.** The former leader records no answer once it has handed over, and the new one waits only the backoff.

**Fix.** The last step of a planned move, a split or a stop is to start no more attempts, and to wait up to 3 s for those under way.

**Cost.** A move or a stop takes up to 3 s longer, in which the shard makes no new request. Posts and writes go on.

**What is left.** A crash loses an answer that has not committed, and no successor can know that it came: it would have to wait an hour after each crash. An attempt that outlasts the 3 s, or 250 ms at a node that sheds shards because it lags, is broken off, and repeated as if it had failed.

No fix is possible for either. A successor sees the same open attempt whether its server has said nothing or has asked for an hour, and must repeat the first after its backoff. Any wait of a handover ends too, and an answer can be on its way just then.

**A wrong clock** ended a wait early in two ways. One that was behind set too early a time, and a time from one that was far ahead counted as due at once. A wait that begins while clocks disagree now runs from the latest time that they allow. If more is left of it than was asked for, it begins anew.

**Tests.** `a_leader_that_stops_during_an_attempt_records_its_retry_after`, `a_wait_that_begins_under_a_wrong_clock_…`, `known_issue_a_crash_during_an_attempt_…`.
