# A restored program inherited a removed one's events

**Found by** a tester of the core, on real processes. One customer's program was removed with events queued, replies too. `restore --space` brought back another customer's program of that name, which then handled them.

**Cause.** A queued event goes to whichever program has the name at its turn. A deploy [waits for such events to fail](a-reply-reached-a-removed-programs-successor.md). A closed space runs nothing, so a restore skipped that wait.

**Fix.** The step `KeepOnly`, which the command already repeats until it is done, first fails the events of each name that the backup has and the space lacks. It reads 2,000 rows or 2 MiB at a time. They fail as `no_handler`, and their senders get that as the reply. The leader keeps its place in the queue in memory, and the next one begins again, so no message changes.
To wait before closing was the other way. But a space without an executor, or with a long backlog, could then not be restored.

**A twin,** found by reading: [deferred](../../docs/confinement.md#what-programs-still-share) `onChange` events are in no queue yet, so even a plain deploy inherited them. From version 5 their row has the commit's seq, and those of a program that began later are listed as failures.

**Cost.** Such a restore reads the queue once more. That row has a few more bytes.

**Tests.** `a_restored_program_inherits_no_event_of_a_removed_one`, `a_restore_searches_a_long_queue_…` and `a_deferred_change_for_a_removed_program_does_not_reach_its_successor`.
