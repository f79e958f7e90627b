# A late step closed a restored space

**Found by** a tester of the operator's tools. A stalled node held the closing step of an interrupted `restore --space`, and closed the space for good after a second run had ended.

**Cause.** A late step was known only if its own run had taken it before.

**Fix.** Each step comes with a `Plan`. The closing names the seq that the command saw, and whether the space must be empty. The later steps have rising numbers. One row has the last closing and step.

**Test.** `no_step_of_a_restore_acts_after_a_later_step_or_run` and `a_later_tenants_backup_closes_no_space_…`.
