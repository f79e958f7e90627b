# A confined program filled its space

**Found by** reading the manual, and shown through the API. One run of a customer's program got everyone's writes refused with 413. Derived values and indexes could do that without any right to write.

**Cause.** All programs had their space's one limit.

**Fix,** from version 5. For confined programs a space is full at three quarters (`rules/room/share.rs`). No wave of theirs may take it past seven eighths. A size is known only by a count, so beyond the share their writes ask for one sooner, and they may add a 32nd of the limit while a count may find the space past seven eighths. The store refuses such a wave with `OverShare`. Its holder then fails or stops only what is confined. Past seven eighths, a change is stored once for all their triggers.

| Other option | Verdict |
|---|---|
| A quota for each program | Documents record no writer, and an exact size costs a read for each write. |
| Let their runs wait | Their queue grows as their failures would, and at 1,000,000 it gets the owner's writes refused. |

**Cost.** Confined programs stop at three quarters even if the owner has stored it all. Near there, a wave reads each row that they replace, and the space is counted twice as often. Beyond it, clients' deletions have it counted too, at the slow pace of listings. If they outrun a count, the space's waves wait for it. One whose derived values are stopped has the space opened afresh once a minute.

**A twin,** found by a tester of tenants: the log lines that confined programs push aside were not counted, and a space of 16 MiB kept 762 MiB. They now count, and a line that has no room to push another aside is left out (`the_lines_that_confined_programs_push_aside_…`).

What others' writes and sends bring it [has a bound of its own](a-confined-programs-failures-filled-its-space.md).

**Tests.** `a_confined_programs_runs_leave_room_for_everyone_else` and the two after it, in `cli/tests/api/full_space.rs`.
