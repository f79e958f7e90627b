# A move stays unfinished

**Open. Found by** one of 2,000 new simulator seeds: `tidewell-lab sim --seed 160001192`, at 174e7848. Later changes lead that seed elsewhere.

**How it showed.** Two minutes after the last fault, a new store was still a caught-up learner of one shard, and so was not ready. The shard had three sound voters, and served.

**Cause.** Not traced. No swap of voters was ever logged for that shard. While its move was under way, a lagging leader had handed it to the store that other shards were leaving. A leader cannot be swapped out, so the planner may be waiting for a handover that does not come.

**Test.** None yet.
