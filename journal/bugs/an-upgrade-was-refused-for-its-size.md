# An upgrade was refused for its size

**Found by** a tester of events. An `upgrade` of 4,000 programs with 4.5 KB of config each got 413.

**Cause.** An upgrade is one commit. It wrote each program's row again, config included, and named it once more in the change row. It had a limit of its own, 32 MiB.

**Fix.** Taking that limit away left the 80 MiB of any edit, which is about 40 MiB of configs. Now an upgrade carries no config. It leaves each program's row alone, and writes a small one beside it with the new code and version, which the next deploy folds in. Its change row has the programs without their configs, and the executor keeps those that it has. Configs in rows of their own would have had to be moved there first, by the very commit that is too large.

**Twin.** A tester of programs got 413 for 800 programs with 9,000 entries in `acceptFrom` each, since the change row still had those lists. They are now left out like the configs. The store, which alone judges effects by them, keeps them in the program's own row.

**Cost.** Each read of a program's row takes one more lookup, or two after an upgrade, unless the leader has it cached.

**Twin.** The commit had the new manifest twice for each program, so 4,000 programs that declare 200 names of 60 bytes were refused. The small row now has none, since the count of the code's uses has it. The change row has it for its first program, and the executor gives it to the others. A program adds only its name and some fixed bytes. The backlog of changes also gave manifests and `acceptFrom` no weight, and now does.

**Tests.** `an_upgrade_moves_thousands_of_programs_that_declare_hundreds_of_names`, `lists_of_senders_count_towards_…`, `an_upgrade_moves_programs_with_more_senders_than_a_commit_can_hold`, `an_upgrade_moves_programs_with_more_config_than_a_commit_can_hold`, `an_upgrade_keeps_the_config_and_lasts_until_the_next_deploy`, `an_upgrade_leaves_each_program_its_config_whenever_its_space_opens`.
