# A short outage of S3 ended a backup, and so did a narrow role

**Cause.** We had raised the library's time for repeats to 500 s, but left their number at ten, which take about three seconds. And a backup began by asking for its manifest and expecting a 404,
where AWS answers 403 to a role that may not list the bucket.

**Fix.** Only time ends the repeats. That alone would have made a mistyped address hang in silence for 500 s, so a layer under the library tells of failures, and gives up on an address that has never answered.
It also has the manifest's write repeated after a timeout, which the library took for unsafe: the command already recognises its own manifest. After a 403 for the manifest the backup goes on, since the conditional write guards the place.

**What it costs.** Wrong keys now show at the first file, after the cut.

**Tests.** `api/buckets.rs`, against rclone behind a proxy that changes its answers. None ran against AWS.
