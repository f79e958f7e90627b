# Removing a program lifted its confinement

Found by a tester of rights, and one who followed up the known issues. After `can: []` and a removal, the program's requests were sent again and a retry delivered its bounced send. A deploy of only a source brought it back with all rights. A customer could also go back to a config that the owner had taken away just after confining the program.

**Cause.** An absent program passed for a free one. A previous version counted as confined by the rights at its end.

**Fix.** From version 5, removing a confined program leaves a row with its bounds, beyond which no restore of its space takes it. Its requests and retries then fail as `forbidden`, and a deploy of that name must give `can`. Giving it the last rights instead would have let an owner inherit hosts that only the admin grants. A customer goes back to another config only if a customer replaced it.

**Cost.** One row for each such name. A customer can no longer undo the owner's change of config. Removals before `finalize` leave no row.

**Test.** `cli/tests/api/removed_rights.rs`, and `a_customer_gets_no_config_back_…` in `previous.rs`.
