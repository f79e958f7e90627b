# A test asked an executor before it listened

**Found by** CI on a busy machine. `events_and_lease_handover_go_on_while_the_control_group_is_down` once got "Connection refused".

**Cause,** from reading. It restarted both executors, waited until either served, and then sent one request to the first, without a retry.

**Fix.** It waits until each serves the space. It then passed 100 times, four at once on five shared cores.

**A second cause** showed once in 100 runs on crowded cores: the first event never ran. Two of the control group's stores were killed 0.6 s after its first election. Probably no other store had heard of the executors by then, and joins wait for that group.
The test now first sees an event run in another space.
