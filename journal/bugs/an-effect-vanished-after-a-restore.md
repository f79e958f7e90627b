# An effect vanished after a restore

**Found by** a reading of the code, and shown on real processes by a tester of the record.

**Cause.** The target's snapshot was from before the effect, and the source's from after it had deleted the row. The source mended the chain past the gap, and nobody was told.

**Fix.** The target sends a notice of the gap back, and the source lists it as a failure. That takes a further row between the two, so in each era a space sends an empty one to
every target. The effect itself is on no disk. Keeping delivered rows for the retention would save it,
at the price of storing every effect for a day.

**Cost.** After a loss of power, each space that has ever sent an effect is woken once, a few at a time.

**Test.** `effects_that_their_target_has_lost_are_listed_at_their_source_whether_or_not_more_follow`.
