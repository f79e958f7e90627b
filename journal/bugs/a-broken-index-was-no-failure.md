# A broken index was no failure

A bad document failed every read of an index, but `tidewell spaces --failing` and the console showed nothing.

**Cause.** The header counted only failed events and derived values.

**Fix.** The store counts indexes' `e` rows as waves write them, so no lease or restart matters. It counts rows, and not indexes, since that needs no scan.
A space from an earlier format is counted when it is first listed. The status finds each broken index with two seeks.

**Test.** `a_space_is_failing_until_each_document_that_breaks_an_index_is_mended`, and one each for a folder of 0.3.0, new leases and leaders, and the console.
