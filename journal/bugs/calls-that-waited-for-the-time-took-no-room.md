# Calls that waited for the time took no room

**Found by** a tester of the [poll that confirms the time](a-missed-suspend-is-believed-for-a-moment.md), as a lead. It was shown in a unit test, and not with processes.

**Cause.** A lane emptied its inbox into the gate, which had no bound and comes before admission. While a poll was open, for up to 9 s, a leader kept all that other nodes sent it.

**Fix.** What waits in the gate counts against the lane's inbox until it passes. Once half of that is taken, posts and writes get 429.

**What failed.** At first a full gate reset the links that brought more. A tester of the fix reached that with no fault, by 500 writes of 900 kB over round trips of 100 ms, and as few as 12 passed.

**Cost.** A burst of over 64 MiB within one poll is partly refused.

**Test.** `calls_that_wait_take_half_of_the_inbox_…` in `node/src/lanes/gate.rs`.
