# A Python watch was silent behind a second proxy

**Found by** a tester of the clients, with an nginx that ends TLS before the manual's.

**How it showed.** Reads and writes worked, but a watch gave no state and no error in 45 s. The command and the npm package got their states there.

**Cause.** The inner nginx uses `X-Accel-Buffering` up, so the outer one gathers the stream. The client took 7 s of silence for a lost node, and connected again for ever.

**Fix.** A URL whose stream has given nothing is polled once a second with `?once=true`, for five minutes. A poll that is silent too shows that the node was at fault, and ends that.

**Cost.** After an outage in which the only URL was silent, a watch may poll for five minutes although it could stream.

**Not changed.** A watch still waits without end at a URL that answers, but not as a node does. Some proxies answer 404 during an outage.

**Test.** `test_a_watch_works_behind_a_proxy_that_holds_streams_back`, for both clients.
