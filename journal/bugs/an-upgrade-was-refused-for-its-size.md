# An upgrade was refused for its size

**Found by** a tester of events. An `upgrade` of 4,000 programs with 4.5 KB of config each got 413.

**Cause.** An upgrade is one commit. It wrote each program's row again, config included, and named it once more in the change row. It had a limit of its own, 32 MiB.

**Fix.** Taking that limit away left the 80 MiB of any edit, which is about 40 MiB of configs. Now an upgrade carries no config. It leaves each program's row alone, and writes a small one beside it with the new code, manifest and version, which the next deploy folds in. Its change row has the programs without their configs, and the executor keeps those that it has. Configs in rows of their own would have had to be moved there first, by the very commit that is too large.

**Cost.** Each read of a program's row takes one more lookup, unless the leader has it cached. The two manifests of each program still count towards the 80 MiB.

**Tests.** `an_upgrade_moves_programs_with_more_config_than_a_commit_can_hold`, `an_upgrade_keeps_the_config_and_lasts_until_the_next_deploy`, `an_upgrade_leaves_each_program_its_config_whenever_its_space_opens`.
