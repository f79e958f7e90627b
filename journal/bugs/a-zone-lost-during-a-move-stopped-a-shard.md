# A zone that was lost during a move stopped a shard

**Found by** reading a benchmark's log. Between a new copy's promotion and the old one's removal, a shard had four voters. Two of them shared a zone, whose loss left no majority.

**Cause.** Each change added or took away one voter. The other order has two voters for a moment, and stops at the loss of either other zone.

**Fix.** After `finalize`, a group with all its voters promotes nobody. Its foreman pairs each new copy with a leaving voter, of the same zone if there is one, and the leader swaps the two by Raft's joint consensus. The two that stay are a quorum throughout.

Only one pair is swapped at a time. Any majority of the four is then a quorum too, so `cluster resume` and `recover` count as before. Recovery needs only that neighbouring quorums overlap, and that a former voter is asked for one more generation. A unit test checks both over all sets of nodes.

A swap is never turned back: raft-rs would pass through the new members on the way, and could commit by them alone. An outgoing voter that is elected meanwhile finishes the swap and steps down.

**Cost.** Layouts have two more standings. A shard whose next leader replaces its present one is handed over twice.

**What is left.** Moves before `finalize` are as they were. A control group that grows to five voters, or shrinks to three, still has four for a moment: `known_issue_a_control_group_of_four_voters_…`.
Adding or removing two in one joint step was weighed and not built. Three of those five need not be a quorum of the three, whereas repairs, `cluster resume` and `recover` all count on any majority being one.

**Tests.** `any_zone_may_be_lost_at_any_moment_of_a_move`, `each_zone_keeps_one_vote_…`, `each_step_of_a_swap_overlaps_…`, and `storms_with_swaps_of_voters_lose_nothing`, which has old disks.
