# A shared tick stalls steady spaces

**Found by** a tester of the system's limits, in 0.6.0. 3,000 spaces on one lane ticked together, at 10 ms each. Eight steady spaces had up to a third of their posts refused, and waited 7.5 s. With a handler of a few milliseconds, one waited 18 s. It showed in both runs, and not with the ticks spread over a minute. One broadcast stalled them too, and cost separate executors 2,980 leases.

**Causes.**

- A tick has no hops, so admission took it for a client's post. Ticks filled the clients' window, and what they cost was never learned as a timer's cost.
- A timer of a space without a history was priced at 40 µs, so far more fired than the lane had spare time for.
- The executor takes a space that it knows nothing about for quick. It owed each two stints of 50 µs, which took 2 ms, and a round does not end before its debts are paid.

**Fix.** Ticks count as timers. A timer that wakes its space is charged what such timers have lately taken. Due timers fire from both ends of the agenda. In the executor, only eight of the spaces that one broadcast or the clock has woken are in the rota at a time. See [no work is free](../no-work-is-free.md#crowds).

In the tester's case the steady spaces waited up to 7,103 ms, with 17 refusals. They now wait up to 47 ms, with none.

**Cost.** A shared tick takes longer while the lane has clients, since it now keeps to the level for background work.

**Tests.** `a_tick_that_many_spaces_share_fires_as_fast_as_it_runs_…`, `steady_spaces_do_not_wait_for_a_crowd`.
