# A backlog of steady work is taken for a surge

**Open. Found by** [runs near the peak](../a-core-for-each-lane.md#wrong-guesses), which twice refused ordinary posts.

**Cause.** A lane refuses once its queue has grown for 1.1 s, with waits of 300 ms. It does not ask whether clients have sped up or it has slowed down. In admission's model, at 88% of a lane:

| The lane runs at | Refused among 30 or 300 spaces | Among 3,000 |
|---|---|---|
| 65% of its pace for 2 s, or half for 1.5 s | 0 | 0 |
| 70% for 2.5 s | 0 | 3,933 |
| Half for 2 s | 0 | 6,891 |

**No fix was built.** While it lasts, a slow spell looks like a machine that has slowed for good, where refusing is right. More patience would lengthen the waits in every real overload.

**Test.** `known_issue_steady_work_on_a_nearly_full_lane_that_slows_for_two_seconds_is_refused`.
