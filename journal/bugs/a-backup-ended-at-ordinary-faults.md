# A backup ended at ordinary faults

**Found by** a tester of backups. It gave up when its store was down for 80 s, when no node listened for a moment, and when an upload stood still for 25 s. With only `s3:PutObject`, a lost answer made it deny a backup that was whole.

**Cause.** The request for a new cut lay outside the handling of errors, and a refused connection was not among those handled. The library does not repeat S3's 400 `RequestTimeout`, and repeats other requests with their first signature. A manifest that could not be read back counted as unwritten.

**Fix.** After a first cut, an unreachable cluster is waited for like a lost snapshot. `RequestTimeout` counts as a failed attempt, and a request whose signature has grown old is signed once more. If the manifest cannot be read back, the command says that the outcome is unknown.

**Tests.** In `cli/tests/api/buckets.rs`: `a_backup_starts_again_although_no_node_listens_for_a_while`, `an_upload_is_sent_again_if_…` and `a_backup_that_cannot_read_its_manifest_back_…`. None ran against AWS.
