# A replaced store left its address behind

**Found by** CI on a busy machine. `a_stalled_store_that_was_replaced_stops_when_it_wakes` got 503 for two minutes, in about one run of fifty. Its logs were lost.

**Cause,** from reading. The woken process tells the third store its old address, which that one then dials. Only a controller's answer ended the detour, and there was no controller without that link.

**Fix.** A detour now also ends when the store calls from another address, and stores that miss the controller call on each other. A test that fails by returning an error now shows its nodes' logs too.

The test then passed 100 times, eight at once on five shared cores. The failure itself was not seen again, so this may not have been its cause.

**Test.** `a_detour_to_a_replaced_process_ends_when_its_successor_calls`.
