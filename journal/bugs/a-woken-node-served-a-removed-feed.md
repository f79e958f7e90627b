# A woken node served a feed that had been narrowed

**Found by** a review of the design. A feed was added anew with a narrower prefix while one node was stalled. On waking, that node gave the old cursor a document that an excluded space had written ten seconds later.

**Cause.** The gateway took the prefix from its own copy of the settings, and shards obeyed it.

**Fix.** From version 7, an ask names its feed and the revision that allowed it. The shard reads its logged revision from the same snapshot as the data. If that is later and lacks the feed, the track is astray, and the gateway asks the control group. A page needs one confirmed leader's answer, and a store at version 7 refuses asks that name nothing.

**What failed.** At first any other revision was judged, also an earlier one. But the upper half of a split has logged no settings if its parent's lanes were too late, and that reset consumers in 5 of 100 simulated seeds.

**Tests.** `an_ask_that_older_settings_allowed_gets_nothing_…` and `a_gateway_that_has_slept_through_the_upgrade_is_refused`.
