# A relay's answer hid a lost controller

**Found by** a tester of large clusters. 66 nodes lost power, and four stores came back with each other's addresses. The cluster stayed down for good, and `status` advised going on without those four. Sixty nodes needed 4 s.
Also, ten of 24 executors that were cut off from all stores were still ready after 45 s.

**Cause.** A node tells the seeds its new address once it has lost the controller. But any answer of its relay reset that count, though the relay had no controller either. The roll call therefore kept dialling the old addresses.

**Fix.** A relay that misses the controller names none in its answer, and that counts as an unanswered beat. The field was optional already, so the message is the same.

**Test.** `a_relays_answer_does_not_hide_…`.
