# A takeover gave way to a majority that could not elect

**Found by** the simulator, in one of 40 new seeds with restores.

**How it showed.** Three voters came back from before the removal of a fourth, whose own snapshot and the map were from after it. The shard had no leader, and each `cluster recover` was called off.

**Cause.** The removed store's proof showed them the map's generation, so they recovered. None had that generation itself, so none stood for election. The heir counted them as a majority that could go on.

**Fix.** It gives way only if some copy leads, or has the map's generation in its state or its log.

**Test.** `a_majority_that_is_older_than_the_map_is_taken_over_…`, which waits in vain for a write without the fix.
