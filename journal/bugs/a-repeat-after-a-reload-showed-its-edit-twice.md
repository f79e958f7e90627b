# A repeat after a reload showed its edit twice

**Found by** a tester of the clients. A new client repeated an optimistic call under the application's key, and a balance showed 95, 90, 95.

**Cause.** The edit was laid over a state that already had the event's writes.

**Fix.** Only a node can tell that a key is unused. So under a UUIDv7 that is older than the client, the edit waits for that answer, which costs a round trip.

**Partly undone.** At first every key of the caller's waited, unless it was a fresh UUIDv7. The demo makes its keys with `crypto.randomUUID()`, so its votes no longer showed at once, or at all while a leader was dead, and its test of flickering failed. That is worse than a number that is wrong for a round trip. A key without a date shows at once again, and so can show twice.

**Test.** `a repeat adds no edit for what another client has done under its key`.
