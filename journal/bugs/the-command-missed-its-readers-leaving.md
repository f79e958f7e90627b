# The command panicked or went on when its reader had left

**Found by** a tester of the clients. `deploy 2>&1 | head -1` stopped half way with status 101, and `watch | head -1` did not end.

**Cause.** `eprintln!` panics on a closed pipe, and only a write noticed a closed output.

**Fix.** The command's crate shadows `eprint!` and `eprintln!` with macros that ignore errors. `watch`, `logs` and `dev` poll their output while they wait.

**Tests.** `a_closed_standard_error_changes_no_exit_status` and `a_command_that_follows_a_quiet_space_ends_with_its_reader`.
