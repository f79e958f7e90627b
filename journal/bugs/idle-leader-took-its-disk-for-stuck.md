# An idle group's leader took its disk for stuck

**Found by** the replica's simulation, when one more sync at each start shifted its random numbers.

**How it showed.** `disks_that_are_all_slow_do_not_pass_the_leadership_around` failed for 3 of 20 seeds with one write in 2 s. The leader logged "the disk is stuck" and stepped down, although no sync took over 0.8 s.

**Cause.** A quiet group has no beats, so the time at which its leader's disk had last moved grew old. If both followers synced the next write before the leader, the first beat counted the whole quiet against it.

**Fix.** That time starts afresh when the group wakes. It costs nothing.

**Test.** `the_time_for_which_a_group_was_quiet_does_not_count_against_its_leaders_disk`.
