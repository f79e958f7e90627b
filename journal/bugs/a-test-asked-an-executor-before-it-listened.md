# A test asked an executor before it listened

**Found by** CI on a busy machine. `events_and_lease_handover_go_on_while_the_control_group_is_down` once got "Connection refused".

**Cause,** from reading. It restarted both executors, waited until either served, and then sent one request to the first, without a retry.

**Fix.** It waits until each serves the space. It then passed 100 times, four at once on five shared cores.
