# A scouts' test followed the real clock

**Found by** a fresh `make test` on a busy machine. `a_client_writes_a_document_that_the_lane_…` got one result of 40 among nineteen of 530, and failed in 2 of 200 further runs.

**Cause.** The test was wrong. The sandbox preempts a run after 2 ms of real time, and a run that has been preempted is not sent to a scout. It then finished before the write was sent, so 40 was right.

**Fix.** All tests of fused lanes use `Timeless`, a runner that hides preemption and CPU time. No expected value has changed. Accepting 40 would have hidden a stale read.
