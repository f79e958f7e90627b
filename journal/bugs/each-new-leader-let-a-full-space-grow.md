# Each new leader let a full space grow

**Found by** the simulator. A full space grew by about another MiB with each change of leader.

**Cause.** Only the leader remembered how much of its allowance for derived values and kept answers the space had spent.

**Fix,** from version 5. That is a row of the space. A count that begins while the space has room deletes it, and only a count can make the space full again.

**Cost.** One small write for each edit that spends some.

**Test.** `a_new_leader_grants_a_full_space_no_new_allowance_but_room_does`.

**On a nearly full disk** the allowance at first stayed with the leader, and a new leader also took any write until a store's next warning reached it. It seemed that the lack itself would have to be in the shard's log. It need not:

- A store warns all copies of its shards, and not only their leaders. Each lane remembers the last warning, so a leadership begins with it.
- The disk's allowance is kept in the same row. A leader deletes that when the lack ends, for the spaces that have asked it for any. So does a count that begins with room.

No message or row has changed. If a space spends under one leader and asks nothing of the next, its row outlasts the lack, and it has only the rest of its allowance in the next one. That errs towards the disk.
A store that has just started has heard no warning for up to 200 ms, and is seldom a leader by then.

**Tests of that.** `a_new_leader_grants_no_new_allowance_on_a_nearly_full_disk_…` and `no_new_leader_takes_a_write_while_a_disk_is_nearly_full`.
