# A flood kept a patient repeat out

**Found by** a comparison of the manuals. 0.3.0 promised that a repeated request gets in, however often others ask, and 0.4.0 only that it has a better chance.

| Cause | Fix |
|---|---|
| A gateway refused most of a flood itself, by chance. | It keeps the same record of ages as a lane, and an older post has more room. Repeats count against that room, so a flood of them is still thinned out. |
| A lane's 14,000 places went to whoever came first, for 30 s. Some 500 new keys a second kept them all. | A newcomer always gets one of 262,144 places. It takes that of a request which has been away long and has tried only briefly. |
| A full queue refused a call without a look at its age. Sixteen writes of 1 MiB fill a space's part. | Repeats may take up to as much again, the older the more. |

**Cost.** Up to 3 MiB for each lane that refuses, and for a gateway that has. A lane's queue can hold nearly 64 MiB in a surge, where it held 32.

**Limit.** A request is forgotten if about 250,000 others are refused between its first two tries.

**Tests.** `the_oldest_repeat_is_passed_on_…`, `a_request_gains_standing_amid_a_flood_…`, `a_repeat_gets_into_a_queue_that_others_keep_full`. No flood was run on real processes.
