# Watches over HTTP starved each other

**Found by** a model's reading of the client. No release had it.

**Cause.** Watches that begin later share a second request, and each new one replaced that at once. Where watches began more often than one a round trip, none got a state.

**Fix.** A request that still owes first states is kept for up to 1 s.

**Test.** "over a slow link without a WebSocket, watches begin though others keep beginning".
