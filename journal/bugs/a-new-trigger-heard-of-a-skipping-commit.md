# A trigger that was deployed just after a skipping commit fired for it

**Found by** a tester of the core.

**How it showed.** 9,000 documents were loaded with `triggers: "skip"`, and then the first `onChange` on their sum was deployed. It got `{ before: 0, after: 9000 }`.

**Cause.** A deploy waited only for the values that were followed before it. Once it had committed, their next change counted as one that fires.

**Fix.** A deploy or upgrade that follows a value for the first time waits in line while a skipping commit is among the change rows, or the value rests on a stale mark that may be owed to one. Marks are above suspicion once a wave has left none.

**Cost.** Such a deploy waits, and later direct writes wait behind it, for at most 8 s an attempt. It gets 503 while the value cannot be computed, or the space has no executor. It also does while handlers keep a costly value stale, if the space has had stale values ever since its last skipping commit.

**Tests.** `a_new_trigger_hears_nothing_of_an_earlier_import`, `a_deploy_or_upgrade_that_follows_a_new_value_waits_…` and `a_new_follower_…`.
