# An emptied space stayed full of its index

**Found by** a tester of the core. An index's build filled a space. Its owner deleted 70% of the documents, and writes still got 413 minutes later.

**Cause.** An index that may not grow was stopped whole, so deleted documents kept their rows. That came with [the one check for room](programs-grew-a-space-without-bound.md). So did its twin: one written document in a batch held up all deletions in and behind it.

**Fix.** Such an index goes through its changed documents and drops those that are gone, before it fails its readers.

**Cost.** While it is stopped, each try reads all its changed documents.

**Test.** `deleting_documents_frees_their_rows_in_an_index_that_has_filled_the_space`.
