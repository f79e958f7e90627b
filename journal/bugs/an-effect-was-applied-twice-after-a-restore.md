# An effect was applied twice after a restore

**Found by** a reading of the code, and shown on real processes by a tester of the record, with five restarts between two snapshots.

**Cause.** A target's mark keeps the last number of four leaderships, so a row of a fifth that a restore brought back looked new.

**Fix.** A place that leaves the mark goes into a row of its own, which is read only for a row that is out of turn. Letting those expire would have brought the bug back for snapshots that are further apart.

**Cost.** One small row for each source and each of its leaderships that sent anything, kept for good.

**Test.** `a_restored_effect_is_not_applied_again_however_many_leaders_have_sent_since`.
