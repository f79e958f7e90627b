# A hung node stayed behind the manual's nginx, and a rolling restart was an outage

**Found by** a tester of the clients, with the configuration of `docs/proxies.md` before three real nodes.

**How it showed.** With one node stopped by a signal, 3.5% of 200 users' calls failed after 30 s, for as long as it lasted, and a third took over 7 s.
And after a rolling restart that took 7 s, every request got 502 for 6 s more, although all nodes were ready.

**Cause.** nginx counts a failure only at its own timeout of 60 s. A client gives up after 7, so the hung node kept every third request, and three bad draws used a call's time up.
A refused connection does count, and bans a node for 10 s. Three quick restarts banned all three.

**Fix.** The manual's configuration gives a request to the node with the fewest open ones, bans a node for a second, and waits 2 s for a connection.
WebSockets have an upstream of their own. A hung node loses its sockets, so if they were counted, it would look the least busy and get everything. That was reasoned, and the test sets that scene.
A shorter `proxy_read_timeout` would cut long waits and watches off. A client that sends a second copy every 7 s would still lose 0.4% of its calls, and was not built.

| The same script, once each | Calls | Over 7 s | Failed |
|---|---|---|---|
| Before | 2,500 | 852 | 88 |
| Now | 9,448 | 68 | 0 |

The slowest call of a rolling restart took 54 ms, where it had taken 6.2 s.

**Test.** `the manual's nginx avoids a node that hangs, …` runs the manual's own text. The ban's length has no test, since that would assert a speed.
