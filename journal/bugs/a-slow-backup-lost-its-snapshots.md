# A backup over a slow link lost its snapshots

**Found by** a tester of the operator's tools.

**How it showed.** At 1.08 Mbit/s, a backup of ten stores to S3 started again every 188 s. One of a single store with a program of 7 MB ended after 200 s. In a bucket whose role cannot delete, a backup that should have started again ended instead.

**Cause.** Only a read kept a store's snapshots, for 120 s, and the command read nothing during an upload. With many shards a store went unread for two uploads. A file had 100 s for the same reason, which a large program exceeds. A failure to delete the files of an attempt counted as the backup's.

**Fix.** Every 20 s the command renews the snapshots of each store that it has yet to read, also during an upload (`POST /v1/backup/renew`). A file has 400 s. Files that cannot be deleted are named and left.

**Cost.** One more route. An upload that hangs is sent again after 400 s, not 100 s, and the stores keep their snapshots meanwhile.

**Tests.** `an_upload_that_outlasts_an_idle_snapshot_ends_no_backup`, `a_backup_starts_again_in_a_bucket_that_cannot_delete`.

**Seen to fail.** Both fail in a build that renews nothing and ends at a failure to delete. In the first, the attempt is lost during the upload.
