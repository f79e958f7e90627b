# A timely cancel lost to a slow clock

**Found by** a reader of the manual, who saw that only `docs/time.md` had the condition on stamps. A tester then showed it.

**How it showed.** One of three clocks was 380 ms slow, and another machine restarted. Twelve of twelve delayed sends arrived, although their cancels had been answered 200 ms before they were due.

**Cause.** With two clocks left, all nodes stamp by the slower. The third machine's return outvoted it, so the time stepped 380 ms forward between each timer's stamp and its date. The timer fired that much early, which the manual allows, and so got ahead of the cancel, which it does not.

**Fix.** [A timer with a key waits out what its clock may have gained](../a-proved-time-stays.md#cancels).

**Tests.** `a_cancel_goes_by_the_real_delay_…`, `a_stamp_by_the_slower_of_two_clocks_…`, `all_learn_that_stamps_were_early_…`.
