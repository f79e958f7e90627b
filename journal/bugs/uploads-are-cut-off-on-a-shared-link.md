# Uploads were cut off on a shared link

**Found by** the testers of the fix for [many writes at once](many-writes-at-once-never-crossed-a-slow-link.md). Neither case lost a write or repeated its effect.

1. Large bodies that together needed well over half of their timeout were cut off, though they moved steadily. Five of eight failed where they needed 27 s of 30.
2. Behind a proxy that passes no WebSocket, two tabs' uploads took all six of a browser's connections. No probe got through, so each was cut off after 7 s.

**Cause.** `fetch` does not tell how far an upload has got, so a slow link looks like a connection that has died beside a healthy node. And a probe without an answer counted against the node.

**Fix.** No clock cuts off a large body. One that is overdue is sent a second time, and the first answer counts. Only one has such a double at a time, which takes a twenty-first of the link from twenty uploads.
If the double wins, all overdue ones get theirs. A refusal then leaves the outcome open, since the other copy may still arrive. Probes only [compare nodes](../noticing-silence.md), and a refused WebSocket is a sign of life.

**A second cause** showed on a busy machine. The node with the uploads could answer only by a new WebSocket, and had 0.2 s more for that than another needed on an open connection.
But Chrome holds new WebSockets back, after many refusals for up to 5 s. So a browser's uploads now leave a silent node 6 s after its other calls. A browser that holds them back for longer can still have an upload moved, twice at most. Only Chromium was tried.

**Rejected.** Waiting for the whole timeout was tried, and then no write on a dead connection was repeated. A streamed body would show progress, but browsers take one only over HTTP/2, if at all. Web Locks could cap all tabs' uploads, but only on secure pages of one origin.

**Tests.** "uploads that need most of their timeout" in `sdk/test/slow.test.ts`, and "tabs whose uploads take all connections" in `console/test/slow.test.ts`.
