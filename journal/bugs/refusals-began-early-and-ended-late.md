# Refusals began early and ended late

**Found by** a review of [eased tests](../eased-tests.md), and the second row by a sweep of the lane's model over distances and numbers of spaces.

| It showed as | Cause | Fix |
|---|---|---|
| With executors 150 ms away, refusals went on for 4 s after a flood. | The window gave up unused room within 100 ms, and took seconds to grow back. The refusals that this caused prolonged the surge. | In a surge only waits shrink it. |
| One space at that distance lost half of a load that fits, for good. | Its room followed its pace, which the room held down. | A space that has run empty within 500 ms needs no limit. |
| A flood that harmed nobody was refused just before 3 s. | A queue that held 3 s of work was cut at once, since its overdue calls would have been let in together. | It now waits, and lets none in out of turn, until 3 s have passed or a call has waited 2 s. |

Raising the last threshold by 50 ms also passed its test, but the flood's neighbour then waited too long.

**Cost.** At the start of a flood on a lane without usual work, a call can wait 2 s for its refusal.

**Left.** Of the 72 cases at 80 and 150 ms, none refuses later than a second after the flood. At 300 ms, seven of 36 did so for up to 2 s more. [A space's own limit](../bystanders.md#refusals-that-outlasted-a-distant-flood) was the cause in the one that was traced.

**Tests.** `refusals_end_a_second_after_a_flood_far_from_its_executor`, `a_flood_into_300_spaces_is_not_refused_early`, `refusals_end_a_second_after_a_flood_300_ms_from_its_executor`.
