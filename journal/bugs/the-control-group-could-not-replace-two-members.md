# The control group could not replace two members

**Found by** the simulator, with seed 174000126. A store stayed a learner of the control group, and so was never ready.

**Cause.** It came with the swaps of voters. That group adds no second learner while a swap is due, and the swap waited for all new members to be added.

**Fix.** A swap waits only for the members that have been added.

**Test.** `two_members_of_the_control_group_are_removed_at_once`.
