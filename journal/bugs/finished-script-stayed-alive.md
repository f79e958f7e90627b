# A finished script stayed alive for 30 s

**Found by** a tester of the clients. It took a node that had fallen silent.

**Cause.** `close` of the package `ws` waits for the node's close frame.

**Fix.** The SDK calls `terminate` where the socket has it.

**Twin.** The WebSocket that is built into Node.js has no such call, and waits without a limit, as a later tester showed on versions 20 to 24. To import `ws` under Node.js would break bundles for ES modules, since that package needs `require`. So `built-in-socket.ts` learns the socket's connection from the documented diagnostics channels of its HTTP library, and destroys it. That was run on Node.js 20.20, 22, 24 and 26. It needs `process.getBuiltinModule`, which came with 20.16 and 22.3, and leaves a connection of HTTP/2 alone, since other requests share that.

**Test.** "a socket is let go without waiting for a node that has fallen silent" in `sdk/test/mishaps.test.ts`; "the WebSocket of Node.js keeps no script alive beside a silent node" in `sdk/test/slow.test.ts`.
