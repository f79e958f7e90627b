# A stalled store gives up its state as it wakes

**Found by** a tester of the second fix for [a repair that cost the whole state](a-repair-cost-the-whole-state.md), which brought it in. That fix was kept, since the bug that it mends needs no stall.

**How it showed.** A store stalls in the 2 to 8 s between a repair and the giving up, and another dies meanwhile. The first sets its state aside within 10 ms of waking, and no space answers until the other returns. With a bad block on each of three stores and a stall of all, every state is set aside. Moving them back worked.

**Cause.** The calm that `BadFiles::watch` waits for was measured by the clock, which runs on during a stall. At the first look afterwards no peer counts as silent yet.

**Fix.** It counts twelve calm polls in a row, and begins anew after a poll that took over a second.

**What it cost.** Nothing: the wait is 3 s, where it was 2 to 8.

**Test.** `a_store_that_has_stalled_waits_anew_before_it_gives_up_its_state`. It fails without the check for a stall.
