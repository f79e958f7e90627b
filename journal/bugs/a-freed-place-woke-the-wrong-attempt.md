# A freed place woke the wrong attempt

**Found by** reading, and not shown on real processes.

**Cause.** The end of an HTTP attempt woke one waiter, whatever its host. If that could not use the place, the next new attempt took it, so a busy space could keep a modest one from a host that they share.

**Fix.** The place is handed over under the lock, to the first waiter that may use it. Hosts take turns.

**Test.** `a_freed_place_goes_to_the_first_waiter_that_may_use_it_and_not_to_a_later_attempt`.
