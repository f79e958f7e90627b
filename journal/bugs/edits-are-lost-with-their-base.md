# Edits are lost with their base

**Found by** a review of the guarantees. If no copy can ever read a document, the edits that the logs still hold are lost with it.

**Cause.** The log holds them as [deltas](../waiting-deltas.md).

**Fix.** None has been built. Logging no deltas would do, at the cost of [their gain](../packed-entries.md). So would logging a row whole after each checkpoint that all copies share.

**Test.** `known_issue_edits_that_every_log_holds_are_lost_with_a_base_that_no_copy_can_read`.
