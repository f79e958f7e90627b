# A handler that waits for a new index holds its space's direct writes

**Found by** a tester of the core, as a lead. A handler read a document that a client kept writing, and then an index that was being built with slowed loads. On three nodes, writes were held for 6 s of the scan's 10, up to 2 s each. With another document in the handler, none was held. docs/indexes.md promises that only the index's readers wait.

**Cause** (by reading). The handler loses to the writes and takes turns. A turn waits for the loads of all that the handler waits for, though an index keeps its progress without one.

**Still open.** No fix was tried, for lack of time to test one. A turn could pass over a handler that waits for a scan, but it must still wait for an index's last batch, or that handler could starve. No answer is wrong, and the wait ends with the scan.

**Test.** `known_issue_a_handler_that_waits_for_a_new_index_holds_direct_writes` in the scheduler's tests.
