# An idle lane resumed its attempts before a handover

**Found by** a tester of the clients, in three runs of three.

**How it showed.** A node was stopped while one space had a slow request under way. Other spaces' attempts began 2.5 to 3 s later, got 429 with `Retry-After: 600`, and were sent again within a second.

**Cause.** A lane without attempts cut its pause to a second, so that a move which fails would not stop requests for long. The move still waited up to 3 s for the other lanes, and then cut off what that lane had begun.

**Fix.** The node tells all lanes when the move is due, and that second counts from then.

**Cost.** Beside a slow request, all of a moving shard's requests pause for 3 s.

**Test.** `an_idle_lanes_pause_ends_only_once_no_other_lane_is_waited_for`. It covers the node's part. The lanes' part was shown only by the tester's script.
