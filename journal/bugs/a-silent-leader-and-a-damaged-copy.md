# A silent leader and a damaged copy

**Open.** In seed 81007000, a shard's leader went mute. Just after it stepped down, a second copy found itself damaged, and the third was behind. That one logged that only a damaged copy was new enough to catch up from,
and the shard took no post for the two minutes that the simulator waits. The run ended there, so its record was not checked.

Only the log was read. Whether the damaged copy could safely have passed on its entries was not looked into. The test replays the seed, so any change to a core may need a new one.
