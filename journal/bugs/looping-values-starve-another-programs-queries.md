# Looping values starve another program's queries

**Found by** a tester of rights. Beside 2,000 derived values that loop, and a handler that lists them, a trivial query got 503 for 25 s.

**Cause.** All 2,000 began while they waited for their code, and then stood ahead of the query in the one line of jobs that only read. Those that were preempted took all room for long runs, and the next stayed first in line until it got some.

**Fix.** Whenever that line has stood for a slice, the next program's jobs move to its head. A program has at most four preempted values that nobody waits for, and its others wait at the back.

**Cost.** Each further long value wastes the one slice that shows it to be long.

**Test.** `a_programs_many_long_values_take_neither_all_turns_nor_all_room_from_anothers_reads`. An earlier one missed the bug, since its values waited for no load.
