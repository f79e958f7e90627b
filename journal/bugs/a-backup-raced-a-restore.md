# A backup that raced a restore asked for one page for 30 s

**Found by** a reading of the code.

**Cause.** A cut looks for closed spaces before it holds anything, so a space could be closed between that and its snapshot. The page with that space was then refused as unavailable, and the command asked the unchanging snapshot again until its patience ended. The hold also let a restore's steps pass, so a small restore could fall wholly between two shards' snapshots.

**Fix.** Such a page is refused like that of a lost snapshot, so the backup starts again at once. A restore's steps wait for a hold, as any other write does.

**Tests.** `a_restore_waits_for_a_hold_and_a_snapshot_with_a_half_restored_space_is_refused_for_good`. `handlers_and_timers_go_on_during_a_hold` covers what a hold must not stop.
