# A new leader's scan held up clients

**Found by** [a run with a million spaces](../a-million-spaces.md), in which one silent node caused waits of 11.7 s.

**Cause.** Each new shard read 512 headers at every tick, however busy its lane was. The survivor that had won three shards lagged, and handed all five of its shards to the other, where the scans began again.

**Fix.** A store [no longer sheds to a single copy](healthy-nodes-kept-giving-their-shards-away.md). A lane that is over 80% busy reads a quarter as many headers. Charging the scan to the timers' spare time
was not built, since it would have held up the timers of the lane's other shards.

**Cost.** On a lane that stays so busy, the scan takes four times as long. Lists, backups and the timers of unread spaces wait for it.

**Lists and backups timed out,** since their calls gave up after 5 s, however far the scan had got. After `finalize` the leader answers that it is getting on, and each such answer prolongs the call. A scan that cannot read prolongs none.
The run with a million was not repeated.

**Tests.** `its_reading_of_headers_gives_way_on_a_full_lane_but_ends`, `a_list_or_a_backup_waits_for_the_headers_…`.
