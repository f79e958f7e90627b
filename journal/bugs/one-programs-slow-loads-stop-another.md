# One program's slow loads stop another

**Found by** a tester of events. Beside one `getMany` of 2,000 slow documents, another program had not run after 30 s.

**Cause.** One job may take all of its space's 1,024 places for loads.

**Not fixed.** Each program needs a few places of its own.

**Tests.** `known_issue_one_programs_slow_loads_can_take_all_of_its_spaces_places`.
