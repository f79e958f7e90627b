# Sixteen small answers froze the cluster

**Found by** a tester of the connectors. One run made 16 requests with a secret header. Each was answered with under 1 KB of gzip, which unpacked to 250 KB of nested escapes in Base64. Posts to 15 of 24 other spaces were still failing five minutes later.

**Cause.** The lane redacted each answer as it recorded it. The work is linear, but with a factor of some hundreds. The leader was deposed before it committed, and its successor made the requests again.

**Fix.** An attempt's ticket takes along all the values that its request has carried. A shard accepts only an `HttpAnswer`, and making one redacts. The node does that on four threads of low priority, where one space or host has two at most, and one pair of them one.

**Not done.** A budget that withholds the body was suggested. It would make a reply depend on the machine's speed, and the turns already keep a costly host to its own share.

**Cost.** An answer is dropped, and its request made again, if another leader's attempt has carried a newer secret meanwhile. `the_secret_of_a_later_attempt_stays_hidden_in_a_slow_answer` expects that. The secrets stay in memory for the attempt, as its headers already did.

**Left.** A lane takes any number of finished answers in one round, and their bytes are bounded only by the number of places.

**Tests.** `events_go_on_while_secrets_are_hidden_in_costly_answers`, `answers_that_never_end_hold_up_only_their_own_space`.
