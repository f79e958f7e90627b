# A removed program left its timers

**Found by** a tester of events. Of 60,000 delayed sends, 10,000 stayed stored and listed after their program's removal. They did not fire, but counted against the space's limits until they were due.

**Cause.** A removal deletes 50,000, to bound its log entry, and nothing came back for the rest.

**Fix.** It leaves a row that says how far it got. The chore of timers goes on from there, under any leader, and spares the timers of a later program of that name.

**Cost.** One empty scan each time that a space's timers are looked at.

**Test.** `all_timers_of_a_removed_program_are_deleted_before_they_are_due_and_none_of_its_successor`.
