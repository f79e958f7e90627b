# An heir hid its spoilt row

A takeover applies the rest of its log and writes its new record in one step. [Deltas](../packed-entries.md) meet their bases only afterwards, just before the batch
goes to the engine. If a base was unreadable, the row was spoilt, but the report of that was dropped: a copy ignored all damage while its record was being
rewritten. That is right after a snapshot, which has replaced the rows, and wrong after a takeover, which keeps them.

The heir then led as a whole copy. No scrub finds a spoilt row, and the other survivors would have dropped their own rows for its snapshot without first
checking that it can be read.

A model found it by reading. Now the damage goes into the takeover's new record. The simulator compared copies only with each other, so it now also
fails on a spoilt row in any copy that calls itself whole.

The test is `an_heir_whose_takeover_spoils_a_row_knows_that_it_is_damaged`.
