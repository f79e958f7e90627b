# A leader never opened its shard again

**Found by** a developer, who failed all reads of three real stores for 12 s under writes. In about half of the runs all stores were ready afterwards, and one shard answered 503 for good.

**Cause.** A lane that could not read its spaces as a leadership began gave up, and relied on a handover. With all copies damaged there was none, and once they counted as sound again there was no reason for one.

**Fix.** The lane tries again every 3 s for as long as the leadership lasts.

**Test.** `a_shard_that_its_leader_could_not_read_at_first_…`.
