# A page of a snapshot went to whichever node its name held

**Found by** a tester of reads, and by a review of the code.

**How it showed.** After its store was retired, a snapshot answered 503 for ever, so a client never began again. And 300,000 made-up values of `snapshot=` left a node with 110 MiB more memory and 45 MiB of log.

**Cause.** The gateway called the node that the value named, and each node that is called leaves some state behind.

**Fix.** A node that the map lacks gets no call, and the answer is 404. So is it when a call fails and the store is down. Reading this code also showed that a token of the name's next tenant could read on in a snapshot of the former, given its name. A user's page is now refused if the space has been deleted since the snapshot.

**Tests.** `a_snapshot_shows_one_state_to_its_own_space_alone_and_ends_with_its_last_page`, `a_snapshot_ends_with_a_store_that_stays_away`, `the_next_tenant_cannot_read_on_in_a_snapshot_of_the_former`.
