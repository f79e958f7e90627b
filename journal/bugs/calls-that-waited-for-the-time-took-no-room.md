# Calls that waited for the time took no room

**Found by** a tester of the [poll that confirms the time](a-missed-suspend-is-believed-for-a-moment.md), as a lead. It was shown in a unit test, and not with processes.

**Cause.** A lane emptied its inbox into the gate, which had no bound and comes before admission. While a poll was open, for up to 9 s, a leader kept all that other nodes sent it.

**Fix.** What waits in the gate counts against the lane's inbox until it passes.

**Cost.** A full gate resets the links that bring more, as a stuck lane does. Rounds end by the clock, so the gate opens even then.

**Test.** `calls_that_wait_fill_the_inbox_until_they_pass` in `node/src/lanes/gate.rs`.
