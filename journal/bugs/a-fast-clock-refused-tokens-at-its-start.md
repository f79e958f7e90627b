# A node with a fast clock refused good tokens at its start

**Found by** a tester. A node that started hours ahead gave 401 to good tokens until it had heard the other clocks. A client that knew only that node took it as final.

**Cause.** `exp` and `nbf` were judged by the likeliest time, whatever the doubt. A node without a map, as each executor is at its start, even took itself for the only machine. A twin: a leader that had heard too few clocks gave `key_expired` to fresh keys, since it took the earliest of those clocks for proof.

**Fix.** In a doubt, a token gets 401 only if it is bad at every possible time, and else 503. A WebSocket closes with 4503, which clients take for an outage. The gateway of a node without a map counts no time as proven. A key has expired only by a time that has surely come. A bad signature still gets 401, and the only machine of a cluster still goes by its own clock.

**What failed.** A tester of the fix gave the client's device a wrong clock too. The npm package then relies on a 401 to learn that its token is old, so it never renewed it during a doubt. It now also does after this 503, which it knows by the message's first words (`sdk/test/doubts.test.ts`). As after a 401, it then needs its token function to answer, and it calls that again for as long as the doubt lasts: 30 times in 8 s for 200 pending writes.

**Cost.** A token or key that really has expired gets 503 for as long as the doubt covers it. That includes an expired token for `cluster init`.

The opposite case has [its own entry](a-slow-clock-took-expired-tokens.md).

**Tests.** `a_node_that_starts_days_ahead_refuses_no_good_token_for_good`, `the_only_machine_judges_tokens_by_its_own_clock`, `in_a_doubt_a_refusal_is_final_only_…` and `a_leader_that_has_heard_too_few_clocks_calls_no_key_expired`.
