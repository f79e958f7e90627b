# The benchmark's waiters held up its other posts

**Found by** a run of `bench tidewell --executors 0 --fault loads`, in which other spaces waited 10 s while one space's loads failed.

**Cause.** It was in the generator. That has 5,333 connections for each of three nodes. Its 8,000 waiters followed the hint to their leader and took all of that node's, each for a wait of 10 s. So a third of the other posts were not sent until then.

**Fix.** The waiters have connections of their own, and all 8,000 now wait at once.

**Measured** at 2,500 events a second, beside other work. The longest wait of other spaces was 10.4 s on 0.2.0's nodes, and 0.66 s on the same nodes with the mended generator. On today's unoptimized build it was 0.27 s.

**Test.** None: it shows only as a time, and only with thousands of connections.
