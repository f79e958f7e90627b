# One document counted many times against a run's limits

**Found by** testers of programs and of reads. Listings that overlapped passed 256 MiB with 4 MB of documents, and `getMany` of one id 100,001 times passed the count.

**Cause.** Each new range added the bytes of all that it listed. One call's ids were counted with their repeats. A reading showed a third: a cold document that `getMany` named twice was waited for twice, and each answer was counted.

**Fix.** From its first listing an attempt keeps the set of cells that it has counted. A job waits once for each load. The guest sends a long list of ids in parts, so the host's bound on one call stays.

`ids.forEach(ctx.delete)` also copied the whole array to the host for each id, and so ran out of time. `get`, `delete` and `cancel` now pass one argument.

**Cost.** An entry of a set for each listed document.

**Tests.** `a_document_counts_once_against_a_runs_bytes_however_it_is_read` and `one_document_counts_once_however_often_it_is_used`.
