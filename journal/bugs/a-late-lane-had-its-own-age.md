# A lane that opened late had its own age

**Found by** the simulator, with seed 61001341 at commit `8b9f23ac`: a space's keys and outcomes were dropped before their retention had passed. A repeat under such a key would have run twice.

**Cause.** Each lane started the shard's age clock when it opened the shard. One lane was stalled while 6.7 hours passed, and no header recorded that. It then wrote keys into a period 6.7 hours behind the other lane's, and the shard went on from the highest age.
Printing the gap between the lanes, in the otherwise unchanged failing run, showed it. The margin of a 64th of the retention had assumed that lanes open "a moment apart".

On real machines it takes a pause of over 22 minutes between two lanes' openings, which the leadership survives.

**Fix.** A leadership has one clock, which the first lane to open sets. Passing only the leadership's starting time would not do: a late lane reads headers that the others have written since, and would count that time twice.

**Tests.** `a_lane_that_opens_hours_late_has_the_age_of_the_first` covers the clock, and every simulated run checks that the lanes are given the same one. The seed passes with the fix, though its run differs from the seventh second on.
