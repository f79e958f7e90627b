# One store's bad block failed a backup

**Found by** a tester of the operator's tools, who flipped bytes in one store's files.

**Cause.** A snapshot lies on one store, so its reads cannot pass to another copy, and the command took `load_failed` as final.

**Fix.** It pauses while the damaged copy gives up its leadership, and starts again, up to five times in all. A listing's first page is asked for again in the same case, and a later one answers 404, which tells its client to begin anew.

**Test.** `a_backup_starts_again_however_many_stores_fail`.
