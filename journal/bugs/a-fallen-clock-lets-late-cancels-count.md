# A fallen clock lets late cancels count

**Found by** the simulator, beside [a lag that was allowed for twice](a-lag-was-allowed-for-twice.md): `sim --wrong-clocks` failed in seeds 55, 77, 129, 153, 179, 199 and 211, each with a late cancel that counted. So did about one ordinary run in 5,000.

**Cause.** A node that saw a clock fall back by under a second, or its own time step forward, let cancels be that much later. It could not know that a stamp had been early, so it guessed. At first it did so for *all* earlier stamps.

**First fix.** An allowance covers a span of stamps. For a fall, it begins at the last reading of that clock. For a step, it begins when enough clocks to include a right one last bore out the node's time to 50 ms. Only allowances that cover the same stamp add up. Another machine's fall says nothing of a stamp that the leader has made itself.

A node keeps four spans, and then joins the oldest two, with the stamps between them. Nothing bears out its time while a clock is a little ahead of it, or while it is behind a time that was borne out before. And slow answers bear out nothing. In those cases a span can be long.

Seeds 55, 77, 153 and 179 then passed. These did not. Times are in milliseconds of the run.

| Seed | What happened | Stamps | Span, and allowance |
|---|---|---|---|
| 129 | The judging store was suspended from 5,950 to 6,770, and its time stepped. | 5,187 and 5,793 | 5,049 to 6,798, by 795 |
| 199 | The leader missed a suspend from 10,334 to 11,025. | 10,003 | 9,279 to 11,199, by 691 |
| 211 | A store missed a suspend of 2,260 ms. Its first answer was so slow that it showed only a fall of at least 459. A later leader judged. | 20,611 | 16,789 to 20,697, by 459 |
| 270000361 | The leader was suspended from 6,533 to 7,339, and its time stepped. | 6,229 | 6,200 to 7,358, by 806 |

**What readings cannot tell.** Take seed 199, and move the suspend of 691 ms to just before the stamp. Both of the machine's clocks stand still in it, so the stamp and its moment are the same. So are the readings before and after, and the cancel's stamp.
The cancel came 1,196 ms after the send in the first run, and 505 ms after it in the second. The delay is 791 ms. So it must lose in one and win in the other. In seeds 129 and 270000361 the wall clock made up the suspend at once, which reads like one that missed it earlier and is set right.

**Fix.** [Such a cancel is no longer guessed, and three needless doubts are gone](../cancels-in-doubt.md).

**Tests.** `sim --timers` now demands that a cancel which counts was in time by its stamps. Also `a_cancel_is_open_only_as_far_as_…`, `a_late_cancel_loses_while_its_leader_stamps_by_…`, `a_fall_that_no_witness_lets_pass_…`, `a_wall_clock_that_falls_by_itself_…` and `a_time_that_moves_while_it_is_unknown_…`.
The spans have `a_clock_that_falls_back_puts_no_older_stamp_in_doubt`, `each_missed_suspend_is_allowed_for_only_…`, `stamps_stay_in_doubt_for_as_long_as_…` and `a_late_cancel_loses_beside_a_fallen_clock_…`.
