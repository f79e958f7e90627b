# One program's slow loads stop another

**Found by** a tester of events. Beside one `getMany` of 2,000 slow documents, another program had not run after 30 s.

**Cause.** One job may take all of its space's 1,024 places for loads.

**Fix.** A program with fewer than four loads in flight may send more whatever the caps say, and a space has 256 such places. While memory is short, that is one and 16. A document that two programs wait for counts for the one with fewer in flight.

**Left.** 64 programs with slow loads can take those places too.

**Test.** `programs_with_slow_loads_leave_others_places_for_theirs`.
