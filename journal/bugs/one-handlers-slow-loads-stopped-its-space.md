# One handler's slow loads stopped its space

**Found by** a tester of programs. A handler with 250 loads of 200 ms lost to eight direct writes. No other program of its space then committed until it had ended, 34 s later. No release had it.

**Cause.** The fix for [events that stood still](events-stood-still-under-strain.md) renewed a handler's shield with each load that was answered, without end, and a turn sends no wave while a shielded handler is under way.

**Twins.** A handler that wrote what the shielded one had read was put off for as long. And a turn could wait for one newly shielded handler after another.

**Fix.** Loads prolong a shield for 1 s in all, or after many losses for a time that doubles with each. A turn has a bound of its own, which is set as it begins: after 1 s, or longer for a job that has lost often, it waits only for jobs that can run (`committing/turn.rs`).

**Very slow loads.** That bound was at first 10 s at most. As in 0.2.0, a handler that needed more new loads than that after each direct write never ended, and its turns stopped the space for most of the time. Now the bound doubles until the handler gets through. The executor prolongs the turn twice a second, so it still lapses soon if the executor is lost. And after 100 ms other programs commit in waves that do not end it.

**Cost.** Direct writes wait for as long as one attempt's loads take, and may get 503 meanwhile. Any of them could change what the handler has read.

**Tests.** `a_turn_does_not_keep_waves_back_for_all_of_a_handlers_slow_loads` and `a_shield_does_not_put_handlers_off_for_all_of_a_handlers_slow_loads`. `a_handler_whose_slow_loads_depend_on_a_hot_document_gets_through` shows that the bound starves no handler that loses to others. Also `a_handler_with_very_slow_loads_…` and `other_programs_commit_during_a_turn_that_waits_for_loads`.
