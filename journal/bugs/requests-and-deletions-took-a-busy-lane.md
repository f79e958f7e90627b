# Requests and deletions took a busy lane

**Found by** running each kind of background work in bulk, beside 30 steady spaces that took 60% of one lane.

**How it showed.** 2,000 spaces each made 20 HTTP requests to a quick host. The steady spaces' p99 went from 30 ms to 3.9 s, stayed over 1.4 s for eight seconds, and 76 posts were refused. Deleting 32 spaces of 60,000 documents raised it to 390 ms.

**Cause.** Each answer started the next request at once, so a backlog of requests took all of its lane. Deletions, sweeps and encrypting secrets anew had a bound for each tick, but one for each shard, and none looked at the lane's load.

**Fix.** Requests and upkeep each have an allowance, as timers have: see [no work is free](../no-work-is-free.md#allowances). Beside the same requests, the p99 was 915 and 656 ms in the first two seconds, and at most 50 ms afterwards. Nothing was refused.

**Cost.** Those requests took 29 s in place of 3.5. On a full lane with clients, a backlog of requests gets 800 a second beyond those that clients' events make, and deletions about 40,000 rows.

**Test.** `background_work_takes_what_clients_leave_…`.
