# A handler that waited for a new index held its space's direct writes

**Found by** a tester of the core, as a lead. A handler read a document that a client kept writing, and then an index that was being built with slowed loads. On three nodes, writes were held for 6 s of the scan's 10, up to 2 s each. With another document in the handler, none was held. docs/indexes.md promises that only the index's readers wait.

**Cause.** The handler lost to the writes and took turns. A turn waited for the loads of all that the handler waited for, though an index keeps its progress without one. Its shield put other handlers off in the same way.

**Fix.** Turns and shields pass over a job that waits for a scan, directly or through derived values, and its losses start anew. They still wait while a batch of the scan is itself starved, and for the batches that catch up after the scan, as long as their rows fit one wave. If they do not, the handler [can starve](a-handler-that-reads-an-index-starves-under-bulk-writes.md). A scan could also still [run inside another job's turn](a-rebuild-ran-inside-another-jobs-turn.md).

**Cost.** After the scan the handler may have to lose three times again before it gets a turn. Writes to the documents of the batch that is being scanned can still be held for that batch.

**Tests.** `a_handler_that_waits_for_a_new_index_holds_no_writes`, and against starving, `a_handler_gets_through_a_scan_and_its_last_batch_…`, in `scheduler/indexes.rs`.
