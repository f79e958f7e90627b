# Leases

Safety needs one line: a wave commits only under the space's current epoch. Everything else here is about
time. A machine's death should cost under 3 s, a 2-second pause should move the lease, and 9,000 idle spaces
should cost nothing. The intervals were chosen from those targets, and are tested against a simulated clock.
The alternatives were reasoned about, not built.

## No renewal

A lease that expires must be renewed, and each renewal is a replicated write: 9,000 spaces at two a second
would be half as many requests as the events themselves. It also has two known failures, in opposite
directions. Renewal on the handlers' threads is starved by long runs, and all spaces are lost at once;
renewal on a thread of its own goes on for a space whose loop is dead.

So a lease lasts until the leader ends it, and the leader asks two separate questions, with no write:

| Question | Asked of | Every | Lease moves after |
|---|---|---|---|
| Does the process live? | Each executor, answered off the handler threads | 200 ms | 1 s of silence; at once for a new boot id, a drain or a refused connection |
| Does this space progress? | A space with work and no recent wave, answered by its own loop | 250 ms | 8 unanswered nudges |

With no event pending, the first nudge comes only after 1.25 s, [since the holder may just be putting off a trim](per-message-costs.md#what-was-kept).

Nudges are counted, not timed, so a store that was itself paused blames nobody. Silence has to be timed, so
a gap of over 400 ms between the store's own ticks starts the second again, and so does a change of leader, if
the new one has heard no executor for a second.

A space that kills or hangs its executor would take down one after another. Each move without a committed
wave doubles the patience for that space, up to 32 times.

If no other executor answers, a lease stays with its silent holder, whose cache is then still warm if it
comes back.

## Granting in the write that brings the work

Were the grant a later step, a leader could fail between the two, and an event that arrives as the space
goes idle could wake nobody. Every edit ends with the same check: work and no holder means a grant, in the
same log entry. A release is judged by the same leader, and refused if there is work or a seq that the
holder has not seen. Work that found no executor is in the header, where a new leader's one scan finds it.

Stale derived values are a half case. A holder that dies with some is replaced. But one may release a space
that has some, for their inputs may be unreadable and it would hold the lease for ever. The next read grants
a lease again.

## Whom to grant to

Probing every executor from every store is quadratic: 4 million pairs at 1,000 machines. A store probes its
own machine's executors, the first four that answer in a rendezvous order of its own, and its current holders.

A candidate costs its busy share in thousandths, plus its queue wait in milliseconds, plus 100 if it is
remote. Beats are 200 ms old, so a failover's thousands of grants would all go to whoever looked best.
Each grant therefore adds 5, halved at every round of probes. In the test, 2,000 grants at one instant to
four idle executors give each between 480 and 520.

Leases also move from a holder that is over 30% busy to one that costs a third less: up to one in fifty of a
shard's each second, and none that is younger than 30 s, since each move costs a cold cache. At first they
moved only above 85%, so an executor that joined got no busy space until another was nearly saturated.
A space with over a quarter of the work that a holder does for the shard still moves only above 85%, and each
move doubles a space's wait, or one hot space would pass back and forth for ever.
[Failing over](failover.md#giving-leases-back) tells why the busiest now go first, and sooner after a failure.

Beats can arrive out of order. A late one from before a drain would hand work back to the executor that is
leaving, and one from before a restart would move leases to a dead process. So a drain outlasts its last
beat by a second, and the previous boot id is ignored while the new one answers. At first a drain stuck to
its boot id for good, which [the simulator](simulator.md) showed to be wrong.

## Refusing early

The limit of 100,000 pending events protects one space. Twice the load spread over 9,000 spaces would reach
no space's limit before memory ran out. So posts are also refused while the holder reports that runnable
events wait 2 s for a thread. A space with nothing pending is still let in: it is not the cause, and it adds
at most one event.
