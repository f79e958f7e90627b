# An index evaluated its module for each document

**Found by** a tester of the fix for [an index that depended on its batches](an-index-depended-on-its-batches.md). With one `console.log` at a module's top level, an index of 3,000 documents took over 40 s, and a handler that wrote 1,000 documents and read their count failed with `limit_exceeded`. No release had it.

**Cause.** That fix gave each document a fresh module. A module that logs has no snapshot, so that each run's log has its lines, and nor has one that is too large for the cache. For those, fresh meant evaluated again.

**Fix.** Nothing shows an index's logs, and a line that is logged tells the module nothing. So a batch evaluates such a module once, takes a snapshot of its own, and resets one machine to it between documents (`index_each` in `course.rs`).

**Cost.** A snapshot for each batch of such a module. One that leaves a `TextDecoder`'s stream open at its top level is still evaluated for each document, since a snapshot cannot hold that.

**Test.** `a_module_that_logs_is_evaluated_once_for_an_indexs_batch_and_is_fresh_for_each_document`.
