# A machine that was rolled back with its memory voted as if current

**Found by** a reading of the code; the manual warned of it.

**How it showed.** The marker is in the machine's memory, so a snapshot of a running virtual machine holds it, and the process too. In the replica's simulation that
process and a lagging copy elect a leader without the last acknowledged writes.

**Fix, in part.** Every envelope says which log batch its sender has last synced, and repeats the most that it has heard the receiver say. A process that is told of
a batch which it has not synced exits before it reads the envelope's messages, and spoils its marker. If the store has been restarted since the snapshot, its
[start's number](replaced-store-voted-with-its-old-log.md) is too low, with the same result.

**Why no whole fix is possible.** Let A lead, B be rolled back, and C have heard nothing since the snapshot. A and B acknowledge a write, and A dies. B and C are then in exactly the
state that they would be in had A died, and B stalled, at the moment of the snapshot. There they must go on, since a shard serves while two copies do, after stalls of any length.

What C has heard is only in its memory, so a restart of C has the same effect. So has a rolled-back process that syncs more batches alone than it had lost.

Nor does a cleverer protocol help. Whatever A and B write down while they go on without C, the rollback erases B's part, and A's dies with it. So if each pair of three copies may go on alone, this loss is possible. These ways out give that up, or need help from outside:

| Option | Verdict |
|---|---|
| All three copies acknowledge each write, and none is demoted unasked | It works. The death or stall of any one store then stops all its shards until the operator acts, so the shard no longer tolerates any fault. |
| Four copies, with quorums of three | It works, since two quorums then share two copies, and one of those remembers. It needs a fourth machine and a third more disk, and is another design. |
| B and C elect without A only if they have heard each other without a gap | It misses a rollback that is quicker than the gap. And a restart, stall or cut beside a dead store would stop the shard, which are ordinary faults that it now survives. |
| B exits when its clock jumps | The clocks are part of the snapshot. One that is set right afterwards is set too late, and looks like a stall's. |
| B reads the hypervisor's generation id | Only some hypervisors have one, and a rollback between the reading and the vote passes. It would narrow the case, and could not be tested without such a machine. |
| A counter in hardware or in an outside service | A virtual machine's is rolled back with it. An outside one is a fourth voter in each write. |

**Tests.** `a_machine_that_is_rolled_back_with_its_memory_is_found_out_by_a_peer_that_has_heard_it_since`, and for the rest
`known_issue_a_machine_that_is_rolled_back_with_its_memory_votes_with_a_peer_that_has_not_heard_it_since`.
