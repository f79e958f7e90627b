# Restored keys of format 1 expired early

**Found by** a reading of the journal.

**Cause.** They kept their stamps, which are readings of the old shard's age clock. In a cluster that had run for longer, they were swept at once, and a repeat ran again.

**Fix.** A restore stamps them anew, a retention ahead, as it does with the keys in periods.

**Test.** `a_key_of_format_1_begins_its_retention_anew_in_an_older_cluster`.
