# A token's renewal was not read during a long message

**Found by** a tester of the fix for [large watches on slow links](large-watch-never-arrived-on-a-slow-link.md).

**How it showed.** With tokens of 30 s and a state that took 80 s, the node closed the socket at each token's expiry, and the watch never began.

**Cause.** Nothing was read from a connection while its writes were blocked.

**Fix.** It is read until 1,024 answers wait, which was the bound before too. The library queues a pong for each ping, so those are counted as well.

**Tests.** `a_token_is_renewed_while_a_large_state_is_on_its_way`, `pongs_do_not_pile_up_for_a_client_that_takes_none`.
