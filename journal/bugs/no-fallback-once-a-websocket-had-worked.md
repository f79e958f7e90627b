# The SDK did not fall back to HTTP once a WebSocket had worked

**Found by** a tester of the clients. Behind a proxy that had begun to refuse them, 800 of 2,000 writes failed.

**Cause.** One success made it take every later failure for a node that was down.

**Fix.** After a handshake fails, the next request over HTTP to that node decides. If it is answered, no socket is tried for 30 s.

**Test.** "requests fall back to HTTP also after a WebSocket has worked" in `sdk/test/mishaps.test.ts`.
