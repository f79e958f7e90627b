# A minority brought its own time

**Found by** a tester of large clusters, in three forms.

**How it showed.** Two clocks of five were an hour behind, and outvoted. About 4 s after those machines were cut off, a token that they had refused read and wrote again.
A key that had got `key_expired` wrote again, over a later value. And five wrong machines of eleven, or of 21, stamped events an hour off.

**Cause.** Without a proof, `Comparison::judge` moved its guess, the time on which clocks had last agreed, and the late bound to the clocks that it still heard. Five backers were then enough for any time, since asking half of a large cluster is too dear.

**Fix.** [A proved time stays](../a-proved-time-stays.md).

**Tests.** `a_minority_never_brings_a_time_of_its_own`, `a_proved_time_stays_possible_…`, `a_leader_in_doubt_of_the_time_takes_fresh_keys_…`, `a_leader_that_only_guesses_the_time_…`.
