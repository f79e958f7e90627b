# A trigger that was deployed just after a skipping commit fired for it

**Found by** a tester of the core.

**How it showed.** 9,000 documents were loaded with `triggers: "skip"`, and then the first `onChange` on their sum was deployed. It got `{ before: 0, after: 9000 }`.

**Cause.** A deploy waited only for the values that were followed before it. Once it had committed, their next change counted as one that fires.

**Fix.** A deploy or upgrade that follows a value for the first time looks whether a skipping commit is among the change rows, or the value rests on a stale mark that may be owed to one. Marks are above suspicion once a wave has left none. If so, it commits and leaves the space `Joining`: all writes and handlers wait until the followed values are current, and the newly followed ones fire nothing until then. One that cannot be computed gets a muted mark.

**What failed.** At first the deploy itself waited, and [could wait for ever](a-new-follower-never-got-its-turn.md). That fix also [forgot a restore](a-new-trigger-heard-of-a-restore.md).

**Cost.** After such a deploy, writes wait as they do after a skipping commit. The new trigger is not told what the deploy itself does to those values, since one evaluation gives both changes.

**Tests.** `a_new_trigger_hears_nothing_of_an_earlier_import`, `writes_wait_for_a_newly_followed_value_…`, `writes_are_told_apart_from_an_import_that_…`, `a_write_that_waits_too_long_for_…`, `a_newly_followed_value_…` and `a_new_follower_…`.
