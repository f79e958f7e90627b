# An only copy trusted a log without its note

**Found by** a tester who followed up the journal's leads. With a zeroed sector and no `log/SYNCED`, a store was ready with 18 of 200 confirmed documents.

**Cause.** A missing note claimed nothing, since releases before format 4 wrote none.

**Fix.** An only copy of format 4 or later refuses to start without a sound note, unless the operator accepts the loss. Raising an earlier format first writes a note that claims nothing, so a crash or a refusal in between does no harm.

While that note claims nothing, an only copy also refuses to start if the marker shows that the log's last process synced a later batch. That covers an ordinary stop of 0.3.0.
The first start still [cannot tell](../torn-or-damaged.md#not-covered) without a marker, or if all that the last process wrote is gone. The marker then names another process, as it does after a trial of the upgrade on a copy of the folder.

**Proof.** Take a lone store of 0.3.0 whose newest file of the log has just become full.

1. In one history, the power now fails. Nothing acknowledged is lost, so the store must start.
2. In another, it acknowledges one more write, which changes only a new file. The power fails, and that file is deleted.

Both leave the same files with the same bytes. The marker went with the power, and there is no other store to ask. So a start does the same in both: it loses the write in the second, or refuses a sound folder in the first.
To refuse every such folder would detect nothing, since the operator knows no more. Only the release that wrote the log could have left a difference. `known_issue_a_log_without_a_note_…` builds both logs and compares their bytes.

**Tests.** `an_only_copy_starts_with_an_incomplete_log_just_when_the_loss_is_accepted` and `the_marker_shows_that_an_only_copy_of_an_early_format_has_lost_the_end_of_its_log`.
