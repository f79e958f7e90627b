# A handler starved through a derived value's loads, or through one very slow load

**Found by** a tester of programs.

**How it showed.** A handler read a derived value that had 15 s of new loads after each write of a hot document. It ended only when the writes paused, and turns of 10 s held the writer meanwhile. A handler with a single load of 11 s did the same.

**Cause.** The losses and the shield were those of the derived value, and only a handler's time for loads grew beyond 10 s. The wait for a single load never did.

**Fix.** A derived value that a handler waits for gets a handler's shield and turn. The wait for one load can grow to twice the slowest that the job has seen end. A load that never ends does not raise it, so an outage ends the turn as before.

**Cost.** Direct writes wait for as long as one attempt's loads take.

A derived value for which no handler waits [was mended later](a-followed-value-starved-by-its-loads.md).

**Tests.** `a_handler_gets_through_a_derived_values_slow_loads_and_through_one_very_slow_load` and `an_outage_in_a_starved_handlers_turn_lets_writers_go_on`.

A tester of this fix [nested the values](nested-values-held-writers-for-minutes.md).
