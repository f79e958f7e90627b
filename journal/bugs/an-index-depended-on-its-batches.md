# An index depended on how its documents were batched

**Found by** a reading of the manual, which forbade what it could not prevent. A `key` or `sum` that changed a module variable gave other counts for other batches, against "every run starts as if the module had just been evaluated".

**Fix.** The sandbox resets the module between a batch's documents (`index_each` in `course.rs`). The executor's batches are as they were.

**Cost.** A reset for each document. In one try on a busy machine, building an index of 20,000 small documents took 0.9 s in a debug build, and 0.5 s in the release build of 0.2.0, where 42 of them saw a fresh module. A module that logs as it loads was [evaluated for each](an-index-evaluated-its-module-for-each-document.md) at first.

**Test.** `each_document_is_indexed_by_a_fresh_module`.
