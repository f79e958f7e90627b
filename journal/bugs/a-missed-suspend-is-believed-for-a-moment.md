# A missed suspend is believed for a moment

The gate that this tells of has since been [replaced](../clocks.md).

**Found by** a tester of the fix for [wrong clocks without a majority](wrong-clocks-without-a-majority.md).

**How it shows.** A leader's machine is suspended, and neither of its clocks counts that time. An event that it accepts just after waking gets the old time, and a delay that starts from it is short by the suspend. With three processes, all 24 timers of ten minutes that were set just then fired within 6 s.

**Cause.** Nothing on that machine shows the suspend. Until a message comes, it is in the same state as a machine that never slept. [Rounds](timekeeping-kept-old-times-as-proof.md) end the belief only after about a second, and at most 9 s.

**Fix.** A lane holds all that can start an event from outside (`lanes/gate.rs`) until enough clocks, read after the call came, agree with the node's (`timekeeping/confirmation.rs`). Half of the machines include a right clock. A round that began later serves too, and a node that claims no latest time waits for nothing.

**Cost.** Each post, write and delivery takes one more round trip, or up to two under load, since it waits for the open poll and then for its own (with round trips of 100 ms, a tester saw the median write go from 109 to 272 ms). It also takes up to 16 messages that all waiting calls share. In debug builds on a busy machine, the median from post to outcome went from 4.0 to 4.5 ms on loopback, and throughput did not fall. With a round trip of 10 ms it went from 26 to 37 ms, so 72 clients that each wait for their answer got a third less done. When most machines fall silent at once, calls wait until the next round is over: 4 s, or 9 s among more than nine.

**What failed.** Holding the timers of earlier events during the doubt that follows let late events cancel timers after an ordinary outage. Confirming a stamp afterwards fails in the same way: if the leader changes first, its successor cannot tell a wrong stamp from that of an event which has waited through an outage. Polling all machines was built, and grows with the square of their number: one call on each of 120 took 27,000 messages in the model.

The two tests of `promises/gate.rs` need a leader that is cut off to run a handler ahead, and one that hears no clock no longer does. They now have a fourth store, whose clock it still hears. A third test cuts the leader off from every store, and does not demand that a handler runs.

The first gate let deploys and the answers to programs' requests pass, and both start events. They wait now too. A test of the deploy passed without the gate, since other clocks were heard while it compiled, so it was dropped.

Events that a run causes need no gate. Each has a time no earlier than that of its chain's start, which was confirmed. To a client that is the same as if the event had been accepted just before the suspend, which no gate can rule out.

**What stays open.** A poll needs at most five clocks, and no more than agreed when the node last asked all. So it errs if all of those missed the suspend. Only polling half of a large cluster would mend that, which was built and failed as told above. No fix is left to try.

**Tests.** `cli/tests/api/suspends.rs`, `no_call_gets_the_time_of_a_clock_that_missed_a_suspend`, `a_call_waits_for_no_round_…`; `known_issue_a_clock_that_missed_a_suspend_…`.
