# A shared tick stalls steady spaces

**Open.** No fix was tried.

**Found by** a tester of the system's limits, in 0.6.0. 3,000 spaces on one lane ticked together, at 10 ms each. Eight steady spaces had up to a third of their posts refused, and waited 7.5 s. With a handler of a few milliseconds, one waited 18 s. It showed in both runs, and not with the ticks spread over a minute. One broadcast stalled them too, and cost separate executors 2,980 leases.

**Cause,** from reading. Admission prices a timer at 40 µs if its space has no account, and accounts last 60 s. So it fires far more than the lane has spare time for. The executor takes a newly opened space for quick, and `Rota::wake` owes it stints that count 50 µs and take 2 ms.

**Test.** `known_issue_a_tick_that_many_spaces_share_…`. 500 spaces with handlers of 10 ms put 4.9 s of work on the lane at once, against at most 250 ms when spread. It has the real shard and admission, and stands in for the executor. So it shows the first cause, and neither the rota's part nor the refusals.
