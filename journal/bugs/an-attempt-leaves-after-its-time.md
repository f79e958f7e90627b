# An attempt leaves after its `forMs`

**Found by** the check of 0.6.0. It is open.

**How it showed.** With `forMs: 1000`, and a leader that had no majority for a second, the third attempt reached its server 1,557 ms after the first.

**Cause.** `end_of_retries` judges an attempt in the write that counts it. The attempt leaves only once that write has committed, so that no crash brings more attempts than were counted. Nothing looks at the time again, so it is late by as long as the commit waits.

**Not tried.** The attempt could carry its deadline, and be dropped as unsent if that has passed when it is let out. The code was frozen by then.

**Test.** `known_issue_an_attempt_whose_commit_is_slow_leaves_after_its_for_ms` stalls the log for 2 s, and the second attempt leaves 2,110 ms after the first. It uses a whole store's cores, since the shard's own harness commits at once. It sees only what they let out, so a fix in the sender needs another test.
