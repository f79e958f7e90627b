# Refusals outlasted a flood

**Found by** a review of changed tests: the test of bursts after a flood had been made milder. With its former bursts a space was never released. In the tests' model of a lane, one space lost 31,390 posts after its flood had ended.

| Cause | Fix |
|---|---|
| A space's interval ended only with a wave, so the rest between two bursts counted as time in which the limit was needed. | Time without work is left out. |
| A full room counted as a need, though nobody was refused. | Only if the space has not run empty for a second. |
| The spell outlasted the rests, and after 3 s it met the next burst's peak. | A queue that runs empty starts its 3 s anew. |

No cost was seen in the model.

**Distant executors.** In the model, 300 spaces that are 80 ms from their executor went on losing a quarter of a load that fits, and 30 that are 150 ms away lost nine tenths. The distance was taken for a queue. So each space's room was too small for its own pace, and the refusals that this caused counted as a need.

Such a lane finishes less than it did during the flood. When it has done so for 600 ms, its present wait is excused, which widens all limits. If waits then grow it was a queue, the excuse is withdrawn, and the next trial comes after 1 to 16 s. With 30 to 3,000 spaces at 40 to 150 ms, nothing is refused from 3 s after a steady flood on. After a flood at a wavering pace, and at up to 400 ms, it took up to 12 s. A wait of over 500 ms is never excused.

**Cost.** A steady flood has no trials. With a pace that wavers between 50% and 110%, a second's p99 is about a tenth longer on average, and at worst 500 ms, where it was 330. This was measured in the model only.

| Tried | Result |
|---|---|
| A refusal counts as a need only while the space stays busy or its waits are long | Released after 14 s, and the lane finished up to 15% less during the flood |
| Besides, the room grows by at least a 32nd in each interval | Released after 6 s, but a flood's p99 rose to 290 ms, over the tests' 250 |
| Keep an excuse if more finishes after it | A wavering pace passed by chance, and a flood's p99 tripled |
| Never forget the best pace | A lane that had slowed down was tried again and again, and its p99 reached 250 ms |

**Tests.** `bursts_are_let_in_again_soon_after_a_flood`; `flood_then_bursts`, as it first was; `spaces_far_from_their_executor_are_let_in_again_after_a_flood`; `a_lane_whose_pace_wavers_…`.
