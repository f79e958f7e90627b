# A program starved beside programs that load

**Found by** a tester of events. One event waited 37 s, behind 44,000 of 300 other programs.

**Cause.** A handler that had waited for a load started its program's next event without a turn, and that could go on for ever.

**Fix.** A turn takes at most three such events more.

**Cost.** While memory is short, a program may have to load its documents again after four events.

**Tests.** `a_program_gets_its_turn_beside_programs_whose_handlers_load`.
