# A consumer kept documents that had been rolled back

**Found by** a tester of change feeds. A second feed was added between two stores' snapshots. After their restore, its consumer kept 8 lost documents and got `more: false`.

**Cause.** Its state had commits from before any feed covered their spaces, so no row told of them. The first feed's idle log still had the cursor's row and author, and so vouched for a history that was gone.

**Fix.** Before a cursor is made, each lane commits the settings. It now adds a row to the log then, once for each session and new prefix. That row follows all of the lane's unlogged commits, so whatever loses one loses the row. A row at each change of the feeds would not do: a leader may fail after one lane has written it and before another has heard, and the next leader's lanes see no change.
The record is a commit of a space that no feed covers, so 0.6.0 passes over it, and it is written before `finalize` too.

**Cost.** That row is dropped like any other. So a consumer that is away for longer than the feed keeps changes may get an idle shard's state again.

**Test.** `a_consumer_whose_state_was_never_logged_and_is_rolled_back_begins_again`.
