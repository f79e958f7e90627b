# An event that was set aside was lost under the old release

**Found by** a tester of [that fix](an-unreadable-event-held-up-those-behind-it.md). An unreadable event was set aside before `finalize`, and the cluster went back to 0.4.0. A retry there failed with `no_handler`, and so did every later one under either release.

**Cause.** Setting events aside had no gate. 0.4.0 queues the failure's stand-in, and the new failure no longer names the row.

**Fix.** Events are set aside only from version 5, as effects are.

**Cost.** Until `finalize`, an unreadable event holds up those behind it, as it did in 0.4.0.

**Test.** `unreadable_events_wait_until_the_cluster_is_finalized`.
