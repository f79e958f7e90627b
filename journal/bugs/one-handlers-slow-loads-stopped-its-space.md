# One handler's slow loads stopped its space

**Found by** a tester of programs. A handler with 250 loads of 200 ms lost to eight direct writes. No other program of its space then committed until it had ended, 34 s later. No release had it.

**Cause.** The fix for [events that stood still](events-stood-still-under-strain.md) renewed a handler's shield with each load that was answered, without end, and a turn sends no wave while a shielded handler is under way.

**Twins.** A handler that wrote what the shielded one had read was put off for as long. And a turn could wait for one newly shielded handler after another.

**Fix.** Loads prolong a shield for 1 s in all, or after many losses for a time that doubles with each. A turn has a bound of its own, which is set as it begins: after 1 s, or up to 10 s for a job that has lost often, it waits only for jobs that can run (`committing/turn.rs`).

**Not taken.** Sending waves during a turn without ending it. Other programs would not wait at all, but direct writes still would, and it needs a change of the store and the protocol.

**Still open.** As in 0.2.0, a handler that needs over 10 s of new loads after each direct write ends only when those writes pause. Its loads are new only if the written value decides what it reads. Only a turn as long as all those loads could let it through, and the space would be stopped for that long. `known_issue_a_handler_with_very_slow_loads_that_a_client_keeps_redirecting_gets_through` shows it.

**Tests.** `a_turn_does_not_keep_waves_back_for_all_of_a_handlers_slow_loads` and `a_shield_does_not_put_handlers_off_for_all_of_a_handlers_slow_loads`. `a_handler_whose_slow_loads_depend_on_a_hot_document_gets_through` shows that the bound starves no handler that loses to others.
