# A wide first value fired its own program for unrelated writes

**Found by** a tester of the core.

**How it showed.** A value that read 1,100 documents was deployed with its own `onChange` while a client wrote another document. The handler ran. Such a value also fired after a skipping commit and a failed load, which the store's [record of writes](a-stuck-value-fired-by-the-later-write.md) has ended.

**Cause.** The check used the footprint that serves conflicts, which stands for everything beyond 1,024 edges. And the executor dropped its record of writes at 16,384 ids.

**Fix.** The check follows all edges. A full record joins the ids that have most in common into stretches, so writes under other prefixes stay apart from the inputs.

**Cost.** One walk through all that a first value rests on, if anything was written before it is stored.

**Inputs within a joined stretch** counted as written. Now the document settles it: one that exists is unwritten if its version is no later than the deploy, and an absent one if it is not in a second record, of deletions alone. That record can double the memory of the first.

**Still open.** A listing within a joined stretch counts as written, since the cache need not hold its documents. So does an input that has left the cache, or an absent one within a joined stretch of deletions. Only the listing has a test. What a value reads is not known until it has been computed, so no record of bounded size is exact. An exact one would have to be on disk, as that for muted values is. That has not been tried.

**Tests.** `a_wide_first_value_fires_…`, `a_first_value_is_told_apart_from_many_writes_to_other_documents`, `a_first_value_whose_input_lies_among_…` and `known_issue_a_first_value_fires_if_its_listing_lies_among_very_many_written_ids`.
