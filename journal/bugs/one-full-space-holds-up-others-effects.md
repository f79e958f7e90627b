# One full space holds up other spaces' effects

**Open.** No fix was tried.

**Found by** a tester of the system's limits, in 0.6.0. 5,000 spaces each had a send of 200 KB for one full space. Of other spaces' sends to each other, 120 were undelivered after a minute, while the idle nodes sent each other about 300 MB a second. It showed in both runs.

**Cause,** from reading. A source asks whether its target has room again by sending a whole row, every second for each pair (`next_delivery`). That uses all the courier's room for the target's shard. A lane offers the room to its shards in a fixed order (`send_effects`), so the last get none.

**Test.** `known_issue_large_sends_for_a_full_space_…`. With a small courier and round trips of 100 ms, a send takes 5 s beside 100 waiting sends of 200 KB, and one round trip beside 100 small ones. It has one shard, so it shows the first cause and not the fixed order.
