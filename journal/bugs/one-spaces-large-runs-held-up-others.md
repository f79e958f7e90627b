# One space's large runs held up other spaces'

**Found by** a tester of tenants. 0.6.0 has it too.

**How it showed.** Each of one space's 300 programs got an event that took 10 MiB. Other spaces' handlers that sorted 50,000 small objects then waited for 13.6 s.

**Cause.** Runs waited for their turn to grow past 2 MiB in the order in which they had asked, and each program had one in that line.

**Fix.** When a run gets a turn or a seat, its space's other runs go to the end of the line. With 100 programs on three crowded cores, the longest wait fell from 13.5 s to 2.1.

**Left.** A run still waits for up to two whole runs of each space that is in line.

**Test.** `a_spaces_many_runs_go_ahead_of_another_spaces_only_once`.
