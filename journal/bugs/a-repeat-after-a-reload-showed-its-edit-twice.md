# A repeat after a reload showed its edit twice

**Found by** a tester of the clients. A new client repeated an optimistic call under the application's key, and a balance showed 95, 90, 95.

**Cause.** The edit was laid over a state that already had the event's writes.

**Fix.** Only a node can tell that a key is unused. So under a caller's key the edit waits for that answer, which costs a round trip, and shows nothing while offline. A UUIDv7 that is newer than the client still shows at once, and so can show twice if another tab has used it.

**Test.** `a repeat adds no edit for what another client has done under its key`.
