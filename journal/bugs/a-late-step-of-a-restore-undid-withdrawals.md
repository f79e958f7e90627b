# A late step of a restore undid withdrawals

**Found by** a tester of the operator's tools. A node stalled with the backup's settings in hand, and the restore ended elsewhere. When the node woke, a removed provider and feed were back, and a later release was undone.

**Cause.** That step had no key and no condition.

**Fix.** The settings keep a mark of the backup that they have taken, and take it [only once](../late-steps.md).

**Test.** `no_step_of_an_interrupted_restore_or_dismissal_changes_anything_after_a_later_run`.
