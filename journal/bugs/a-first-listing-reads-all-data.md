# A first list of spaces reads all their data

**Open.** No fix was tried.

**Found by** a tester of the system at full size, in 0.6.0. A first `tidewell spaces` over 21,000 spaces gave no answer in 175 s, while the lanes read all data. A second took 45 s.

**Cause.** A space's size is counted only when something needs it. A listing starts a count of each space that has written more than its last count found, and waits up to 3 s for each. A shard gives listings one step of at most 2 MiB every 30 ms on its lane, whatever the load. So a space of over some 200 MB or 200,000 rows is also first listed too small. Counting as spaces grow was [rejected for its cost](faults-at-the-edges.md).

**Test.** `known_issue_a_first_listing_waits_…`. The first answer takes 70 ms and 7 scans on the lane for 5 MB, and 490 ms and 21 scans for 40 MB. The second comes at once.
