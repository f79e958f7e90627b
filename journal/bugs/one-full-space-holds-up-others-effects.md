# One full space holds up other spaces' effects

**Found by** a tester of the system's limits, in 0.6.0. 5,000 spaces each had a send of 200 KB for one full space. Of other spaces' sends to each other, 120 were undelivered after a minute, while the idle nodes sent each other about 300 MB a second. It showed in both runs.

**Cause.** A source asked whether its target had room again by reading and sending a whole row, every second for each pair. That used all the courier's room for the target's shard. A lane offered the room to its shards in a fixed order, so the last got none.

**Fix.** [No work is free](../no-work-is-free.md#sends-that-wait) has the reasons.

- Pairs that one target has refused wait in a line, and ask at most ten times a second between them. Each that gets through lets two more try.
- From version 7, a row of over 4 KiB is not sent to ask. A *knock* goes in its place, and the row is read only for every 32nd.
- Small deliveries have half as much room again, which large ones cannot take. A lane's shards take turns at being first.

The tester's case had 290 sends undelivered after a minute, and 200 MB a second between the nodes. It now has none at the first look, and 1 MB a second.

**Cost.** A large send that has waited takes one more round trip.

**Tests.** `large_sends_for_a_full_space_hold_up_no_other_spaces_send`, `sends_that_wait_for_room_ask_seldom_…`.
