# The checker knew no doubt about the time

**Found by** the full test run, on a loaded machine. `events_run_again_after_two_of_three_stores_restart` reported two keyed timers as lost.

**Cause.** Both were set by events of one millisecond, 3.4 s after two of three stores had died. A leader's comparison of clocks gives up after 3 s, and the leader is then in doubt until the next. It holds new timers meanwhile, so they fall due later, and later events with the same key replace them in time. That is as the manual says. The checker went by the event's time plus the delay, and took those replacements for too late. The simulator has no doubts, so only real processes could show it. The run's history was not kept, so this cause rests on the logs' times and on the code. A tester then saw such doubts in 2 of 15 like rounds, 3.2 and 3.8 s after the kill, but not the failure itself. Of 33,000 keyed timers that nothing cancelled, each arrived once.

**Fix.** The injector records when it silences a store, and takes that span and the next 5 s for a possible doubt. A timer that never arrives is excused only if a committed run cancelled or replaced it, no later than such a doubt allows. A report of a lost timer now tells of any late cancellation.

**What failed.** That tester found the first rule looser than the promise: it had no bound on lateness, and counted executors' faults. Both are mended. One store's fault still counts, since a store that starts has no proof of the time.

**Cost.** Near such faults, runs on real processes no longer find a cancellation that wrongly counts though it is late. The simulator and the tests of timers still do.

**Test.** `a_doubt_excuses_a_late_cancellation_but_no_other_loss`.

**Later.** The checker had been right: [a late cancel did count](a-late-cancel-counted-after-a-stall.md). This excuse has been taken out again.
