# A cut between zones was gone round late

**Found by** a tester of large clusters. With two of three zones cut from each other, some pair of twelve nodes got 503 for 14 to 34 s, where about two are promised.

**Cause.** A search asked one random third node. Half of those are in the asker's own zone, and as cut off. Each such miss took a timeout and doubled a backoff of up to 8 s, and the next search could draw the same node.

**Fix.** A search begins with the node that gave the last passage, to whatever peer. If that hangs, three others are asked beside it, 300 ms apart. None is asked twice in one outage until all have been.
Only an outage's first searches are that wide, since all peers of a dead machine search for it too.

**Test.** `a_search_begins_with_the_third_that_served_last_…`.
