# The console and the demo misjudged their node

**Found by** a tester in Chromium. Six tabs of Documents, or a token in curly quotes, reported an outage. The demo said "live" for 26 s while its node hung.

**Cause.** Server-sent events took all six of the browser's connections. `fetch` throws for such a token as it does for a dead node. The demo relied on its watches' heartbeats.

**Fix.** Documents watches over a WebSocket. The token is checked before it is sent. The demo reads a document each second, and waits 3 s for it.

**Test.** The last two in `console/test/truth.test.ts`, and the last in `demo.test.ts`, which holds the page's requests back.
