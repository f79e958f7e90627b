# A confined program's long runs held up commits

**Found by** a tester of the fixes.

**How it showed.** Beside a confined program with a slow index key, or with 40 looping values at `cpuMs` 50, the owner's commits waited 2 to 4 s, and its followed value passed over states.

**Cause.** An index or followed value that kept losing to writes got a turn, whoever owned it, and the turn lasted until all such work was done. Commits that waited so used up their 500 ms for followed values, and then went on together. An index that lagged also slowed the writes under it.

**Fix** (`committer/confined.rs`). A job knows whether only confined programs want it. All such jobs, and those that wait for them, share 100 ms a second of shields. Beyond that no turn lasts for them. A confined program's index counts so whoever reads it, since it can be any way behind, and it slows no write.

| Other option | Verdict |
|---|---|
| No turns for them at all | A sound value would never be told under steady writes. |
| Exempt what a handler waits for | The customer's own handler would bring the bug back. |

**Cost.** A value that takes longer, or an index that cannot keep up, stays behind until the writes to its inputs pause. Its program's handlers wait for it, and its queries can get 503.

**Left.** A confined handler's own long run is treated like [any other's](a-loop-holds-up-the-writers-of-what-it-has-read.md). So is a confined value that a client reads directly.

**Tests.** `a_confined_programs_long_runs_do_not_hold_up_the_owners_commits` and the four after it.
