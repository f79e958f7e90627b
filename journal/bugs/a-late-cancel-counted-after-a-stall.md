# A late cancel counted after a stall

**How it showed.** All clocks were right, and three nodes stood still for 11 s behind a backlog. An event that was accepted as they woke set a timer of 500 ms. A cancel that came 3 s later stopped it.

**Cause.** The event was accepted in a doubt with no late bound, so its delay counted from its handler's commit. That is safe for firing, but the same date also judged cancels.

**Fix.** A timer's name now keeps its event's stamp and its delay, and a cancel goes by those (`effects/stamps.rs`). See [clocks](../clocks.md#two-dates-for-a-timer).

**Test.** `a_timer_whose_event_was_accepted_in_doubt_can_be_cancelled_for_its_delay_and_no_longer`.
