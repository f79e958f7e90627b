# Uploads are cut off on a shared link

**Open.** Both cases were left by the fix for [many writes at once](many-writes-at-once-never-crossed-a-slow-link.md), whose testers found them. Neither loses a write or repeats its effect: the call is repeated under its key, or ends in `UnavailableError`.

**How it shows.**

1. Large bodies that together need well over half of their timeout are cut off, though they move steadily. Five of eight failed where they needed 27 s of 30. A `timeoutMs` of twice their time avoids it.
2. Behind a proxy that passes no WebSocket, the uploads of two or more tabs can take all six of a browser's connections to a node. No probe gets through, so each upload is cut off after 7 s. It then relies on the doubling of its attempts' time.

**Cause.** `fetch` does not tell how far an upload has got, so a slow link looks like a connection that has died beside a healthy node. The cap of four uploads holds for one tab only.

**Why it stays.** Waiting for the whole timeout was tried, and then no write on a dead connection was repeated. A streamed body would show progress, but browsers take one only over HTTP/2, if at all, and it would count bytes that wait in buffers. Web Locks could cap all tabs' uploads, but only on secure pages of one origin, and a frozen tab would keep its places. Neither was built, since most earlier changes here brought a regression.

**Tests.** `known_issue_uploads_that_need_most_of_their_timeout_are_cut_off` in `sdk/test/slow.test.ts`, and `known_issue_tabs_without_a_websocket_starve_their_probes` in `console/test/slow.test.ts`.
