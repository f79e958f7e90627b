# One space stopped the reading of its shard's state

**Found by** a review of the manual's limits. A space that was being restored, even by an interrupted command, or one malformed document, kept all later spaces of its shard from every new consumer.

**Cause.** A stretch was read in order, and ended at the first obstacle. To pass over it had once told consumers wrongly that they had all.

**Fix.** The space stays behind in a stretch of its own, and the reading goes on. The consumer is not up to date until that is read, and gets the error once nothing else is left. A track has eight stretches, so an eighth obstacle in one shard still holds up those behind it.

**Test.** `a_space_that_is_being_restored_or_has_a_malformed_document_holds_up_no_other`.
