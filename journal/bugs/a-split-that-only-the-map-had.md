# A split that only the map had left spaces that nothing recovered

**Found by** a reading of the code, and shown on real processes by a tester of the record.

**Cause.** `cluster recover` refused a copy whose range was not the map's, and the shards that had split off had no copy at all. Worse, a wide copy that was removed or
replaced by a snapshot of the narrower shard deleted the only rows of the rest.

**Fix.** The heir divides its copy as the map has it, in the write of its takeover, and drops only the parts that have newer copies. The roll call marks shards without a copy,
and a wide copy is kept until they have leaders. Taking the whole range over and ordering the splits again was built first. It could not serve where one child had a copy of its own.

**Tests.** `splits_that_only_the_map_remembers_are_made_again_at_the_operators_word`, and the odd seeds of
`snapshots_from_both_sides_of_retirements_or_splits_lose_no_write_but_those_between`.
