# A confined program erased others' logs

**Found by** reading the manual. Four runs of a customer's program replaced all 1,000 lines of its space's log.

**Cause.** All programs share one ring.

**Fix,** from version 5. When a confined program overwrites another's line, that moves to a row of its own. Each program keeps its last 100 of those until it is removed. A ring for each program would have doubled every line's writes, or made each page a merge of all rings.

**Cost.** A confined program's line costs a read. Each program can keep 800 KiB more, which does not count towards the space's size.

**Test.** `a_confined_program_pushes_nobodys_last_lines_out_of_the_log`.
