# Two heirs took one group over

**Found by** reading. Real processes showed the second order, and the simulator the loss.

**How it showed.** An heir that must fetch a snapshot has no copy to show meanwhile. The manual says to repeat `cluster recover` until it finds nothing, so the next run chose the other survivor.
Each halted the other, and each then made itself the only voter. What the faster had acknowledged by then was lost.

**Cause.** A halt left the halted copy's own takeover running, and nothing could call a decided one off.

**Fix.** Halts are ordered, by generation and then by node. An heir answers a later one only by giving up its own takeover, and does not answer an earlier one.
It also gives up when it sees a layout beyond its halt, and it waits for a rumoured member that runs, since an earlier heir may have no vote.

**Rejected.** To have the survey report takeovers under way. An order can arrive any time after its survey.

**Test.** `a_second_heir_loses_nothing_…` fails without the fix. A first form of it lost writes at 60 of 60 timings.
