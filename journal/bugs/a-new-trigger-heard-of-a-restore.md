# A trigger that was deployed just after a restore fired for it

**Found by** a tester of [an earlier fix](a-new-trigger-heard-of-a-skipping-commit.md).

**How it showed.** `restore --space` changed the inputs of a sum that nothing followed, and a client wrote another document. The first `onChange` on the sum then got `{ before: 18000, after: 9000 }`.

**Cause.** A restore sets `muted_since` to 0, so that it mutes every value. Once the next write had ended the muting, nothing said that triggers had been skipped.

**Fix.** A commit, deploy or wave that ends the muting leaves `muted_since` above 0, until a wave leaves no stale marks.

**Test.** `a_new_follower_hears_nothing_of_a_restore_after_another_write`.
