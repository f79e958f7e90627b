# A late step of a restore forgot webhooks

**Found by** a tester of the operator's tools, who delayed one request of `restore --space` until the command had repeated it and gone on. A provider's repeat of a delivery that the backup had handled then ran again.

**Cause.** An earlier fix had the step `KeepOnly` forget handled webhooks' keys. Its late copy also forgot those that the restore had put back.

**Fix.** Once that step is complete, the run remembers it, as it does `Close` and `Open`. The tester's late copies of the other steps were harmless.

**A twin,** from the same tester. A name that only keeps a refusal under a key looks blank after a whole restore too, so a late `Begin` closed it again, which stopped lists and backups. It now remembers its opening (`a_late_step_does_not_close_a_restored_name_…`).

**Cost.** One key for each restore.

**Test.** `a_late_copy_of_a_restores_step_forgets_no_key_…`.
