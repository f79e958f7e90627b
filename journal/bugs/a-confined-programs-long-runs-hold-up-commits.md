# A confined program's long runs hold up commits

**Open. Found by** a tester of the fixes.

**How it showed.** Beside a confined program with a slow index key, or with 40 looping values at `cpuMs` 50, the owner's commits waited 2 to 4 s, and its followed value passed over states.

**Likely cause.** An index that lags slows the writes under it, and a followed value that keeps losing to writes gets a turn, whoever owns them. Commits that wait so use up their 500 ms for followed values, and then go on together. Nothing has been tried.

**Test.** `known_issue_a_confined_programs_long_runs_hold_up_the_owners_commits`, for the values.
