# `finalize` skipped its check of reused names

**Found by** a tester of the operator's tools. After a stall of the control leader it finalized without `--yes`.

**Cause.** The command skipped the check while a node seemed down, and sent the request all the same.

**Fix.** The check served only the step from version 5, which no node of this release has, so it is deleted. Against a cluster of that version the command refuses. `--yes` is still taken.

**Test.** None for the refusal, which needs an earlier release. The tester's script needs 0.5.0, and was not run.
