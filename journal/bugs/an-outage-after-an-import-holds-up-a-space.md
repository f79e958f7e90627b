# An outage after a skipping commit held up the whole space

**Found by** a tester of [the fix for new followers](a-new-follower-never-got-its-turn.md).

**How it showed.** A followed value was behind a commit that had skipped triggers, and one of its inputs had an outage of 25 s. All writes, the writing handlers of other programs and even the follower's removal waited that long. The manual promises that other programs go on through an outage.

**Cause.** [Writes wait](skipped-triggers-fired-for-derived-values.md) until followed values have caught up with such a commit, so that their own changes can be told apart from it. Only a load that failed for good ended the wait.

**Fix.** A followed value that waits for a load which has failed nine times, over about 2 s, is *parked*. Its job and its readers go on waiting, but it gets a stale mark of its own, which is [muted](a-stuck-value-fired-by-the-later-write.md) if only skipping commits left it behind. A wave says when the followed values are current but for parked ones, and the store then lets writes in.

A parked value does not count as current, as one that cannot be computed does. After any write that fires triggers the space stays `Behind`, so a later import or a restore still waits for the outage and cannot hide a change that is owed.

**Cost.** Writes wait about 2 s, and handlers up to a second more. If a write changes the parked value's inputs, the value fires once for that write and the import together, as the manual now says. The state between them could be told only by holding that write, and what the value reads is not known until the outage ends, so that would mean holding all. An import that is repeated during the outage still takes its turns, and holds later commits meanwhile.

**Tests.** `an_outage_of_a_followed_value_after_an_import_holds_up_no_other_program`, `writes_go_on_through_an_outage_of_…`, `an_import_goes_on_through_an_outage_until_…` and `random::triggers_hear_of_each_write_through_long_outages`. In histories with a long outage, the scheduler's checker allows one change for both kinds of write, as it does where loads fail.
