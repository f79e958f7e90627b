# Nested derived values held a space's writers for minutes

**Found by** a tester of [the fix for a handler's derived values](a-handler-starved-through-a-derived-value.md).

**How it showed.** A handler read `d = a + b`, where `a` and `b` each had 3 s of new loads after each write of a hot document. It ended after 146 s, and the writer was held for 135 s of them, in about 90 turns.

**Cause.** Each job counted its own losses. The turn ended with the job for `a` or `b`, and the next one began its doubling anew.

**Fix.** A derived value counts its losses together with the handler that waits for it, and the handler gets the shield too. So the turn goes on from one value to the next, and never gets shorter. Indexes are left out: they keep what their earlier batches did, and a turn would hold writes for a whole scan.

**Cost.** A handler whose values have lost keeps their turn for its own later loads.

**Test.** `nesting_the_values_that_a_handler_waits_for_takes_few_more_turns` took 79 turns without the fix, and takes 7. The tester's case now ends after 11 s, like a handler that reads `a` and `b` itself.
