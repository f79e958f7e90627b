# The Documents view was empty behind a proxy

Found by a tester of the fix that moved the view's watch to a WebSocket. Behind a proxy that passes none, the view had no rows and said that the node did not answer.

**Cause.** It polled only when there was too much to watch.

**Fix.** When the socket ends without having opened, the view polls once, says so, and tries a socket again. So behind such a proxy it is some seconds behind, where server-sent events were live. If the proxy leaves the handshake unanswered, each round takes 20 s more.

**Test.** `console/test/truth.test.ts`: "documents are polled for as long as …".
