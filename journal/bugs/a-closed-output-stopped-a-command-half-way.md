# A closed output stopped a command half way

Found by a tester of the clients. `tidewell deploy | head -1` deployed two of five programs, and exited 0. So did `programs remove`, `failures` and `queue --cancel`.

**Cause.** A reader's leaving ended every command as a success, also between two writes.

**Twins.** A failed `post --json` and a `cluster recover` that left groups out exited 0, and `cluster up` stopped its cluster.

**Fix.** Only `list`, `export`, `watch`, `logs` and `dev` end with their reader. Every other command goes on unread, and ends with its true status.

**Cost.** The other listings fetch all their pages although nobody reads them.

**Test.** `cli/tests/api/commands.rs`: `a_closed_output_ends_only_…`.
