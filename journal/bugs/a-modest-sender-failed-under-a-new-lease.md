# A modest sender failed under a new lease

**Found by** a tester of events. Beside another's million delayed sends, a program's second send failed once the space had idled.

**Cause.** Only the holder's memory told who had filled the outbox.

**Fix.** Before a holder fails a run for the outbox, it asks the store whose the rows are, by `Load::Senders`. Delayed sends are counted by their keys, and letters and requests from samples. So effects that have arrived no longer count against their sender either.

**Cost.** A new message, used only after `finalize`. While a space is at its limit, a reader goes through up to a million keys every 5 s.

**What failed.** Giving each program a tenth of the remaining reserve let in the one that had filled the outbox.

**Test.** `a_holder_that_finds_the_outbox_full_fails_only_the_program_that_has_filled_it`.
