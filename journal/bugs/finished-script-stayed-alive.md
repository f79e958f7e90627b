# A finished script stayed alive for 30 s

**Found by** a tester of the clients. It took a node that had fallen silent.

**Cause.** `close` of the package `ws` waits for the node's close frame.

**Fix.** The SDK calls `terminate` where the socket has it. The built-in WebSocket has no such call.

**Test.** "a socket is let go without waiting for a node that has fallen silent" in `sdk/test/mishaps.test.ts`.
