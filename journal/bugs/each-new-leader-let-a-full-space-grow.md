# Each new leader let a full space grow

**Found by** the simulator. A full space grew by about another MiB with each change of leader.

**Cause.** Only the leader remembered how much of its allowance for derived values and kept answers the space had spent.

**Fix,** from version 5. That is a row of the space. A count that begins while the space has room deletes it, and only a count can make the space full again.

**Cost.** One small write for each edit that spends some. The allowance on a nearly full disk stays with the leader, since nothing in a space's rows shows when that lack has ended.

**Test.** `a_new_leader_grants_a_full_space_no_new_allowance_but_room_does`.

**Open.** A row for the disk's allowance was weighed, and not built. It would not be enough: a new leader takes any write until a store's next warning reaches it. So the lack itself would have to be in the shard's log. `known_issue_a_new_leader_lets_a_space_grow_…` shows the new allowance.
