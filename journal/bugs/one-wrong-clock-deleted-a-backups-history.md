# One wrong clock deleted a backup's history

**Found by** a tester of backups. One machine of three was a month ahead and ran the follower, and another store was down for 20 s. `--keep 7d` deleted the point of a minute ago, and all later points stayed a month ahead. A leap of most clocks did the same. A single backup from a slow machine was restored for a moment before a write that it held.

**Cause.** The command's clock settled a doubt which that same clock had caused, and the sweep trusted the latest point's date. A single backup went by the command's clock alone, cut to whole seconds.

**Fix.** Four parts, most in `continuous/dates.rs`:

- In a doubt, the follower adds monotonic time to the last sure date. Without one it takes the latest possible time, as a single backup does.
- A sweep needs the earliest possible time to show that a point is old, and a proof without a wall clock: `--keep` / 20 s points have followed it, or the running command has known it for `--keep`.
- Points whose dates are ahead of a sure time are dated again. Their count tells that from a clock that was set back.
- The answer to `POST /v1/backup` ends with the cluster's time.

**Cost.** After a restart, points may be kept longer by the time in which none were taken. Points that are dated again all fall into one moment.

**The oldest point.** If that is itself dated ahead, no count tells it from a clock that was set back. The time at which the place says the last point was written then decides: `a_backup_that_begins_while_all_clocks_are_ahead_…`. If the place's clock was ahead too, the dates stay, and a new place mends it.

**Tests.** `a_leap_of_all_clocks_deletes_no_point_and_leaves_no_date_ahead`, `a_backup_goes_by_the_clusters_time_…`, and those of `dates.rs`.
