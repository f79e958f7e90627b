# A waiting restore closed a space that was being deleted

**Found by** a tester of the operator's tools. A space was deleted while `restore --space` waited for its derived values. The deletion never ended, and every later backup of the cluster failed.

**Cause.** The leader remembers for a second that a restore waits, and closes the space after the next wave that leaves its values current. A deletion left that note, and emptied the header, so the former holder's late wave closed the space. The deletion then waited for the restore, whose steps it refused.

**Fix.** The rule that closes refuses a space that is being deleted, and a deletion drops the note, which could otherwise reach the name's next tenant.

**Twins.** None in the leader's other memory. Turns, lines, waiters and channels end with the deletion, writes that a backup holds are checked again, a count or a sweep stops at its next step, and the deletion waits for requests in flight.

**Tests.** `a_restore_that_waits_does_not_close_a_space_that_is_being_deleted` and `a_restore_that_has_waited_for_a_former_tenant_leaves_the_next_alone` in `crates/store/tests/shard/backups.rs`.

**Seen to fail.** The second test fails if the deletion leaves the note. The first fails only if the rule is undone as well, since either half of the fix prevents its case. With the note dropped, no known request reaches the rule's refusal, which stays as a second guard.
