# The command cut off steady transfers

Found by a tester of the clients, and one of the operator's tools. A deploy of 3 MB at 1 Mbit/s failed, and so did a restore at 3 Mbit/s.

**Cause.** 20 s bounded a whole attempt.

**Fix.** They bound a silence. A large body adds up to 60 s, since it may wait in buffers after it was written. So a node that hangs is left that much later.

**A twin.** Another tester of the operator's tools found that no backup reached S3 at 1.6 Mbit/s: the library gives a request 30 s. It cannot tell an upload's progress, so a file got 100 s. That was [not enough](a-slow-backup-lost-its-snapshots.md).

**Tests.** `cli/tests/api/command_links.rs`: `an_answer_that_keeps_coming_…`; `cli/tests/api/buckets.rs`: `an_upload_that_takes_…`.
