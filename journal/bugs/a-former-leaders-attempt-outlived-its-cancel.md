# A former leader's attempt outlived its cancel

**Found by** a tester who checked a record against the promises.

**How it showed.** After a store had joined, 3 of 27 attempts stayed open although their requests had been replied `cancelled`.

**Cause.** Only limited and streamed attempts ended with their leadership. A later leader knows nothing of the others' connections.

**Fix.** Every attempt ends with its leadership. Adding only those with a `key` would have left operators' cancels and deletions.

**Cost.** A slow attempt that outlasts a split's wait is broken off, where its answer could have come before that of its repeat. An attempt whose start commits after its leadership has ended is counted, and never sent.

**Test.** `any_attempt_is_broken_off_when_its_leader_steps_down`.
