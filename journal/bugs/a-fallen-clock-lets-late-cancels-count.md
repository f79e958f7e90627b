# A fallen clock lets late cancels count

**Narrowed, and still open. Found by** the simulator, beside [a lag that was allowed for twice](a-lag-was-allowed-for-twice.md): `sim --wrong-clocks` failed in seeds 55, 77, 129, 153, 179, 199 and 211, each with a late cancel that counted.

**Cause.** A node that saw a clock fall back by under a second, or its own time step forward, allowed that much for *all* earlier stamps. The allowances added up, to a second at most, until the node restarted.

**Fix.**

- An allowance covers a span of stamps. For a fall, it begins at the last reading of that clock. For a step, it begins when enough clocks to include a right one last bore out the node's time to 50 ms. Only allowances that cover the same stamp add up.
- Another machine's fall says nothing of a stamp that the leader has made itself, since its own error would show as a step. A stamp is its own if it is later than the start of its leadership. No message or row changes.

Three things keep it on the side of a timely cancel. A node keeps four spans, and then joins the oldest two, with the stamps between them. Nothing bears out its time while a clock is a little ahead of it, or while it is behind a time that was borne out before, since most clocks may have gone back and may return. And slow answers bear out nothing. In those cases a span can be long.

**Cost.** Where every clock that a node hears misses the same suspend, they bear each other out. When they are set right, only the last stamps get an allowance, where all did. That takes more wrong clocks than the fault model has. This follows from the code, and was not run.

## The seeds

Seeds 55, 77, 153 and 179 now pass, and of seeds 60 to 259 only the three below fail. So does 270000361 of plain `sim`. These were traced by logging each cancel's allowances. Times are in milliseconds of the run.

| Seed | What happened | Stamps | Span, and allowance |
|---|---|---|---|
| 129 | The judging store was suspended from 5,950 to 6,770, and its time stepped. | 5,187 and 5,793 | 5,049 to 6,798, by 795 |
| 199 | The leader missed a suspend from 10,334 to 11,025. | 10,003 | 9,279 to 11,199, by 691 |
| 211 | A store missed a suspend of 2,260 ms. Its first answer was so slow that it showed only a fall of at least 459. A later leader judged. | 20,611 | 16,789 to 20,697, by 459 |
| 270000361 | The leader was suspended from 6,533 to 7,339, and its time stepped. | 6,229 | 6,200 to 7,358, by 806 |

## What cannot be told apart

Seeds 129, 199 and 270000361 have a stamp between a node's last readings and its suspend. Take seed 199, and move the suspend of 691 ms to just before the stamp. Both of the machine's clocks stand still in it, so the stamp and its moment are the same. So are the readings before and after, and the cancel's stamp. Witnesses pass the stamp in both runs, since they allow a second, and they do not report what their clocks showed.
The cancel came 1,196 ms after the send in the first run, and 505 ms after it in the second. The delay is 791 ms. So it must lose in one and win in the other, and no rule that goes by stamps and readings can do both. In the other two seeds the wall clock made up the suspend at once, which reads like one that missed it earlier and is set right. To name the clock in a stamp would not help. Witnesses would have to report their time for each entry, which changes the log's messages.

Seed 211 has no such proof. The next reading could show that this clock was too far behind to pass a witness, and take the allowance back. That was not built.

**Tests.** `a_clock_that_falls_back_puts_no_older_stamp_in_doubt` is the former known issue. Also `each_missed_suspend_is_allowed_for_only_…`, `stamps_stay_in_doubt_for_as_long_as_…` and `a_late_cancel_loses_beside_a_fallen_clock_…`. With spans that begin at 0, and no stamp taken for a leader's own, all but the third fail. That one guards against too short a span. The remainder has `known_issue_a_clock_that_falls_back_lets_late_cancels_of_timers_from_just_before_count`.
