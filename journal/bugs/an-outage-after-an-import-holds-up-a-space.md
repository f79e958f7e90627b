# An outage after a skipping commit holds up the whole space

**Open. Found by** a tester of [the fix for new followers](a-new-follower-never-got-its-turn.md).

**How it shows.** A followed value was behind a commit that had skipped triggers, and one of its inputs had an outage of 25 s. All writes, the writing handlers of other programs and even the follower's removal waited that long. The manual promises that other programs go on through an outage.

**Cause.** [Writes wait](skipped-triggers-fired-for-derived-values.md) until followed values have caught up with such a commit, so that their own changes can be told apart from it. Only a load that fails for good ends the wait.

**Left to try.** After some seconds the value could count as one that cannot be computed, and get [a muted mark](a-stuck-value-fired-by-the-later-write.md).

**Test.** `known_issue_an_outage_of_a_followed_value_after_an_import_holds_up_other_programs`.
