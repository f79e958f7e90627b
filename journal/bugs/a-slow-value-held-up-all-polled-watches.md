# A slow value held up all polled watches

**Found by** a tester of the clients. Behind a proxy that buffers, a query that waited for its index kept a document's watch from starting for 20 s.

**Cause.** One poll carries all watches, and ends only when each has a state.

**Fix.** After 3 s without progress, the queries and derived values that are still owed go into a request of their own, and the others are polled again.

**Cost.** One more connection meanwhile, and such a query is asked twice.

**Left.** A buffered response does not show whom it waits for. There only watches without a state yet are set apart, since a sound one would look live while it stood still. One that becomes slow later still holds all up, and they say that they are not live.

**Test.** "watches that are polled go on beside a derived value that has to wait, …".
