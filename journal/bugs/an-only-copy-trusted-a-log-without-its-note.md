# An only copy trusted a log without its note

**Found by** a tester who followed up the journal's leads. With a zeroed sector and no `log/SYNCED`, a store was ready with 18 of 200 confirmed documents.

**Cause.** A missing note claimed nothing, since releases before format 4 wrote none.

**Fix.** An only copy of format 4 or later refuses to start without a sound note, unless the operator accepts the loss. Raising an earlier format first writes a note that claims nothing, so a crash or a refusal in between does no harm.

The first start after 0.3.0 still [cannot tell](../torn-or-damaged.md#not-covered) that the log's end was deleted.

**Test.** `an_only_copy_starts_with_an_incomplete_log_just_when_the_loss_is_accepted`.
