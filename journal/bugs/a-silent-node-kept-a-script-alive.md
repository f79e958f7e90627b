# A silent node kept a script alive in older versions of Node.js

**Found by** the developers, as a known limit before versions 20.16 and 22.3.

**Cause.** The built-in WebSocket waits for a close frame. The package ends its connection through `diagnostics_channel`, which it got by a function that those versions lack.

**Fix.** The package's entry for Node.js imports the module. A connection of HTTP/2 is left alone, since it carries other requests too. Node.js does not wait for one that has only a WebSocket: on 26.2 and 26.10, a script ended at once beside a server that hung. That has no test, as the tests' Node.js opens no such socket.

**Tests.** "the WebSocket of Node.js keeps no script alive beside a silent node", which now removes that function.
