# A backup held a later write and lacked an earlier one

**Found by** a tester of the operator's tools, with no fault: up to 22 of 60 backups.

**How it showed.** A client wrote to one space, waited for the answer, and wrote to another. The backup had only the second write, so a record that was being moved could be missing from both.

**Cause.** Each shard's snapshot has a moment of its own, and the cut held back only deliveries. But spaces also touch each other through clients, and through the servers that programs call.

**Fix.** A hold also keeps back posts, writes, deletions and the answers to programs' requests. So whatever a snapshot has from outside came before any was taken. Handlers and timers go on, since they rest only on their own space. A late request for a snapshot is refused once its hold has ended.

**Cost.** The manual promised both one state and that no write waits. The cluster cannot see what a client has learnt elsewhere, so without synchronised clocks it cannot keep both. Writes now wait for two rounds of calls, and for at most 3 s if a leader fails during the cut. Beyond 16 MiB for a shard's lane they get 429. A cut whose first round of calls is too slow is given up before it holds anything.

**Tests.** `nothing_enters_a_space_during_a_hold_and_all_that_waited_does_after_it`; on real processes, `a_backup_never_has_a_write_without_those_that_its_client_made_before`, which is also the first there to need the hold.
