# A restore that was run again after its seal skipped the check of secrets

**Found by** a tester of the operator's tools, by reading. If the nodes had lost the old secret between the two runs, the second opened spaces whose secrets nobody could read, and reported success.

**Cause.** The check of headers refuses spaces that are open already, so it was skipped, and that of secrets with it.

**Fix.** Only the headers are left out.

**Cost.** A restore that began with `--accept-lost-secrets` needs that flag in each run.

**Test.** `a_restore_that_is_run_again_after_its_seal_checks_the_secrets_and_not_the_open_spaces`.
