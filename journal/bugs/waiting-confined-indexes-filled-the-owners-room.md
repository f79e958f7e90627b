# Waiting confined indexes filled the owner's room

**Found by** a tester of the fixes to confinement. A space of 32 MiB was just over three quarters full, and a customer's confined program had 20 cheap indexes. After 0.35 MB of small documents under their prefix, the owner got 413 for every write, until it removed the program. It had been promised 4 MB.

**Cause.** Each write leaves a `t` row for each index that covers it. An index that may not grow took in only deletions, so the other rows piled up, and they count towards the space's size.

**Fix.** Such an index already goes through its `t` rows to find deletions. A confined program's now removes the others as it passes them, and starts its scan afresh, which stands in for them. Deletions still free their rows. Each removal restarts the scan and abandons any build, so no edit is left behind a cursor. If a wave has no room for the removal of the `s` row, it marks everything stale, which also means a scan. No row or message has changed.

**Not taken.** Scanning in place of noting. A write is noted without its value, so deletions would have been lost with the rest, and [an emptied space would stay full](an-emptied-space-stayed-full-of-its-index.md). It would also leave the rows that are stored before a holder learns of the lack.

**Cost.** A confined index that has waited through a write is built again once there is room. Its `t` rows are still written before they are removed.

**Tests.** `waiting_confined_indexes_leave_the_owner_its_room` fails without the fix. `a_confined_index_that_has_waited_for_room_misses_no_change` guards the answers through edits, deletions, changes of leader, restarts and the return of room. It sees a stale answer if the scan is not restarted.

## Still open

**A burst.** Writes that come faster than the rows are removed can still fill the space until the indexes have caught up. So can those during a long build, whose `t` rows wait until it is refused. Leaving them out of the owner's room needs a count of its own in the store, which was not tried. Test: `known_issue_a_burst_under_confined_indexes_fills_the_space_for_a_while`.

**The owner's index is built again.** The same tester found that all of a space's indexes share 16 MiB of `t` rows for each wave. Once 1,000 confined indexes had used that on a commit of 500 documents, one order in the same commit restarted the owner's index over 600,000 orders. Its queries waited 6 to 9 s, and their answers were right. Confined indexes now have 16 MiB of their own. Test: `many_confined_indexes_do_not_restart_the_owners_index`.
