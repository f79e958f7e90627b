# A finished script stayed alive for 30 s

**Found by** a tester of the clients. It took a node that had fallen silent.

**Cause.** `close` of the package `ws` waits for the node's close frame.

**Fix.** The SDK calls `terminate` where the socket has it.

**Still open.** The WebSocket that is built into Node.js has no such call, and waits without a limit, as a later tester showed on versions 20 to 24. Its TCP socket can be reached only through the internals of Node.js. To import `ws` under Node.js would break bundles for ES modules, since that package needs `require`.

**Test.** "a socket is let go without waiting for a node that has fallen silent" in `sdk/test/mishaps.test.ts`; `known_issue_the_built_in_websocket_…` in `sdk/test/slow.test.ts`.
