# Refusals outlasted a flood

**Found by** a review of changed tests: the test of bursts after a flood had been made milder. With its former bursts a space was never released. In the tests' model of a lane, one space lost 31,390 posts after its flood had ended.

| Cause | Fix |
|---|---|
| A space's interval ended only with a wave, so the rest between two bursts counted as time in which the limit was needed. | Time without work is left out. |
| A full room counted as a need, though nobody was refused. | Only if the space has not run empty for a second. |
| The spell outlasted the rests, and after 3 s it met the next burst's peak. | A queue that runs empty starts its 3 s anew. |

No cost was seen in the model.

**Still open.** In the model, 300 spaces that are 80 ms from their executor go on losing a quarter of a load that fits. Each space's limit refuses chance clusters of posts, and takes that for a need. And the lane's mean delay is just under its target, so its room hardly grows.

| Tried | Result |
|---|---|
| A refusal counts as a need only while the space stays busy or its waits are long | Released after 14 s, and the lane finished up to 15% less during the flood |
| Besides, the room grows by at least a 32nd in each interval | Released after 6 s, but a flood's p99 rose to 290 ms, over the tests' 250 |

Neither was kept. The executor knows how long events queue there, which is the signal that the leader lacks.

**Tests.** `bursts_are_let_in_again_soon_after_a_flood`; `flood_then_bursts`, as it first was; `known_issue_spaces_far_from_their_executor_are_let_in_again_after_a_flood`.
