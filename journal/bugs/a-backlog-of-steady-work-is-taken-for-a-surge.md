# A backlog of steady work was taken for a surge

**Found by** [runs at about 85% CPU use](../a-core-for-each-lane.md), in which a lane twice refused ordinary posts. In the model, a lane at 88% that works at half speed for 2 s refused 6,900.

**Cause.** A queue beside usual work was cut after 1.1 s, to guard that work from a surge. But the queue was that very work.

**Fix.** The early cut, and the holding back of excess on a crowded machine, need a rise in demand: 15% more than in calm times, or waiting calls that are twice as dear as the mean. Otherwise the queue has its 3 s.

**Cost.** An overload that builds up slowly is cut up to 2 s later. The real runs were not repeated.

**Test.** `steady_work_on_a_nearly_full_lane_that_slows_for_two_seconds_is_not_refused`.
