# An upgrade was refused for its size

**Found by** a tester of events. An `upgrade` of 4,000 programs with 4.5 KB of config each got 413.

**Cause.** An upgrade is one commit. It writes each program's row again, config included, and names it once more in the change row. It had a limit of its own, 32 MiB.

**Fix, in part.** That limit is gone, and the 80 MiB of any edit remain: about 40 MiB of configs, or 10 KB for each of 4,000 programs. Such an upgrade costs a larger entry.

**Still open.** A larger one is refused, with the limit's name, and changes nothing. Its programs can be deployed one by one. No attempt was made to lift that. It takes configs in rows of their own, and changes that name only the new code, which is a new layout for two kinds of row.

**Tests.** `an_upgrade_moves_four_thousand_programs_with_some_kilobytes_of_config_each`, `known_issue_an_upgrade_moves_programs_with_over_forty_megabytes_of_config`.
