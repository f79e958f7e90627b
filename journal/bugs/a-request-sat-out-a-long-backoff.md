# A request sat out a long backoff

**Found by** a checker of real processes, under all its faults. One request was answered 118 s after the last fault had ended, and the checker waits for 90.

**Cause.** Its server answers a third of all attempts with 503, and did so eight times running, within 46 s. By then the wait was 32 s. The server saw no attempt then, but one 96.6 s after the last, which fits one failure on the network
and a wait of 64 s. No record says what that failure was. With doubling, a wait is as long as all before it, so 46 s of trouble cost another 96.

| Option | Verdict |
|---|---|
| At most 16 s | Reasoned about. A dead host would get 230 attempts for each request, not 64. |
| A new leader tries all at once | Reasoned about. Each move would send a burst, and it helps only if a leader changes. |
| **At most an eighth of the time for which it has been failing, between 8 and 64 s** | Built. That request would have waited 8 s each time. A dead host gets about 78 attempts. |
| **An answer from the host ends the space's longer waits for it** | Built too, for long outages. Alone it would not have helped, since no other request was left. |

A request that is woken has still waited 8 s, or one bad URL on a busy host would be tried without a pause. A 429 or a `Retry-After` is sat out. Only the leader's memory says which requests can be woken, so a new leader learns that at their next attempts.

**Tests.** `a_minute_of_failures_makes_no_request_wait_over_eight_seconds`, `a_long_wait_ends_when_the_host_answers_…`.

## The 11 s without a quorum in that run

All groups lost their quorums together, two seconds after a repair had ended, and so the repair was the suspect. But every link between the nodes ran through the checker's one thread, on a machine with a load of 60, and the checker's own record shows that thread standing still.

- Its timeouts of at most 1.5 s fired after 2.1 and 2.6 s.
- Clients that pause for random times began their requests in clumps, within the same 3 ms, with gaps of up to 2 s between them.
- An executor logged that its seed took connections but finished no handshake.

So each message took up to seconds, which is a partition. All fifteen groups had leaders again within half a second of each other. Nothing was changed for it. In one more run of that seed, which passed, the same fault cost 0.6 s.
