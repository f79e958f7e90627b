# An index depended on how its documents were batched

**Found by** a reading of the manual, which forbade what it could not prevent. A `key` or `sum` that changed a module variable gave other counts for other batches, against "every run starts as if the module had just been evaluated".

**Fix.** The sandbox resets the module between a batch's documents (`index_each` in `course.rs`). The executor's batches are as they were.

**Cost.** A reset for each document. A module that logs as it loads is evaluated for each.

**Test.** `each_document_is_indexed_by_a_fresh_module`.
