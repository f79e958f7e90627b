# A slow clock locked out fresh tokens

**Found by** a tester of [the new timekeeping](timekeeping-kept-old-times-as-proof.md). Beside a dead store, one clock stepped back an hour. In names that had once been deleted, every request with a fresh token got 503.

**Cause.** `iat` was judged by the earliest possible time, which was the wrong clock's. Stricter tests showed a twin: a node whose clock stepped back dropped its late bound before anyone could answer, and went by that clock for a moment.

**Fix.** How far a signer may be ahead goes by the likeliest time. Which tokens are recorded still goes by the earliest, so the next deletion shuts out all that were shown. The late bound stays until the round is over.

**Cost.** In a doubt, a leader whose likeliest time is ahead takes [an unused token from a clock that is as far ahead](a-deleted-tenants-token-opened-the-next.md) at once. Before, it answered 503 without a record, and took the token when its time had come.

**Tests.** `a_slow_clock_in_a_doubt_locks_out_no_fresh_token_and_lets_in_no_former_one`, `one_wrong_clock_moves_no_others_time_and_raises_a_doubt_for_one_round_only`.
