# The main job and its number

## The job

A client posts an event. The cluster makes it durable on a majority of three copies, runs its handler
against loaded data, commits the writes, derived values and outbox rows exactly once, and delivers the
effects. Everything else in the product serves that path or looks at it.

## The number

**Client events completed per second per server core**, at a load where 99% commit within 50 ms, 99% of
effects are handled within 100 ms of the first post, and no backlog grows. The service that the project is
sized for has 25,000 events a second at peak; the aim is to carry that on 12 cores.

- *Per core*, because spaces are independent. Total throughput can be bought with machines, and what
  an operator pays is cores per event. Stores count as well as executors, or work would just move between them.
- *Client events only*. Counting effects or derived values would reward a design that makes more of them.
- *Under a latency limit*, because batching buys almost any throughput if answers may wait.
- *With the effects and the backlog*, because a commit that leaves its outbox to grow has only put work off.
- *With the defaults on*: three copies, fsync, tokens, encryption and the sandbox.

The report divides both by pinned cores and by cores really used. The first is the number; it means
something only at the highest rate that stays within the limits. The second shows cost at any rate, but
is worse at low rates, where little is batched.

## Decisions in the method

Options marked *reasoned* were not built.

**Open loop.** A closed loop (*reasoned*) sends less when the cluster stalls, so a one-second stall
delays a handful of requests instead of a second's worth. Here each event has a due time, and its wait counts
from then, even if the generator or its connections were late. A refusal ranks as slower than any answer, or
shedding load would improve p99. The schedule runs on a plain thread: tokio's timers tick in milliseconds,
a third of the 3 ms aimed at for one event.

**Seeing when an effect was handled.** The sender's answer does not say.

| Option | |
|---|---|
| Have the target's handler store `Date.now()` (*reasoned*) | That is the effect's acceptance, not its commit, and by another clock. It would flatter. |
| A histogram in the executor (*reasoned*) | The system would grade itself, and the first post's time would have to travel with each effect. |
| `replyTo`, or a watch on each target (*reasoned*) | Adds an event for each effect, or 9,000 watchers: a different workload. |
| Poll, for a sample, a document that the target's handler writes | Chosen. It uses one clock and the public interface, and can only overstate. |

The sample is at most 100 events a second, whatever the rate. Thirty seconds give 3,000 points: enough for p99,
not for p99.9.

**Checking.** Final counts (*reasoned*) would miss reordering, stale reads, and a loss that a double makes
up for. So each handler returns a running digest of its payload and of all it read, and a model replays
the run. That is exact although direct writes race with handlers, because a wave commits only if its
reads are still current: the seq of a commit tells which write its handlers saw. The price is 64 bytes
of generator memory for each operation.

**One event in ten is uncached.** The obvious way, a random document of the event's space, fails
on arithmetic. At 25,000 events a second the most popular of 9,000 spaces takes about a tenth of them, and would need some
15,000 new documents in its minute, but holds 4,444. So documents are named in turn, each once, and what an exhausted
space owes is made up by others. The report states the share reached.

## Is the generator fast enough?

Against a throw-away hyper server on loopback that answered every request after 5 ms, with the `tidewell`
mix, eight threads, four seconds at each rate, one run, on a busy shared 32-core machine:

| Events/s | Generator cores | p99 lateness |
|---|---|---|
| 25,000 | 1.7 | 0.2 ms |
| 70,000 | 3.3 | 0.2 ms |
| 120,000 | 4.9 | 16 ms |

At the last rate it kept up but was late, although it used well under its eight cores. So the report judges the generator by
lateness as well as by CPU.
