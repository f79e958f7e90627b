# A slow value held up all polled watches

**Found by** a tester of the clients. Behind a proxy that buffers, a query that waited for its index kept a document's watch from starting for 20 s.

**Cause.** One poll carries all watches, and ends only when each has a state.

**Fix.** After 3 s without progress, the queries and derived values that are still owed go into a request of their own, and the others are polled again.

**Cost.** One more connection meanwhile, and such a query is asked twice.

**A watch that turned slow later** still held all up, as a review found. A buffered response does not show whom it waits for, and a wrong guess would leave a sound watch standing. So after such a stall the client adds `wait=2` to its polls. The node then ends them without the slow ones, which go apart. A node of 0.4.0 refuses that, and the client connects again.

**Test.** "watches that are polled go on beside a derived value that has to wait, …", and the two after it.
