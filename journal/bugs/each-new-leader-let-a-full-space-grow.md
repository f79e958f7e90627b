# Each new leader let a full space grow

**Found by** the simulator. A full space grew by about another MiB with each change of leader.

**Cause.** Only the leader remembered how much of its allowance for derived values and kept answers the space had spent.

**Fix,** from version 5. That is a row of the space. A count that begins while the space has room deletes it, and only a count can make the space full again.

**Cost.** One small write for each edit that spends some. The allowance on a nearly full disk stays with the leader, since nothing in a space's rows shows when that lack has ended.

**Test.** `a_new_leader_grants_a_full_space_no_new_allowance_but_room_does`.
