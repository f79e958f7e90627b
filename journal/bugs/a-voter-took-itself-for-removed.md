# A voter took itself for removed

**Found by** the replicas' simulation, in 1 of 2,500 storms with swaps. A group of two voters never elected a leader.

**Cause.** One of them had been removed and added again, and then came back with an old state. An outdated member showed it the removal. Whenever the other voter woke it, it took that removal for final and went back to sleep.

**Fix.** An empty copy goes on asking while a later generation in the map names it.

**Test.** `a_voter_that_an_outdated_member_takes_for_removed_comes_back` replays that storm, so another change may lead it elsewhere.
