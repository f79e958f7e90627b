# One admission controller

Its limit for a lane has since been [replaced](surges-and-timers.md).

It replaces the three detectors of [the first design](overload.md). Real runs here are single ones of a development build, on three or four
cores of a shared 32-core VM whose load average was 70 to 120. Its capacity swung threefold within a run, so they show shapes and no limits.
"The model" is the lane in `store/src/admission/tests.rs`: 10,000 events a second, one of each space in turn, offered twice that.

## The problem

The gateway, a store's intake and its shard each had a sign of overload, a limit and constants of their own. Each aimed at a wait of 100 or
200 ms, and the waits added up: the admitted events' p99 was 0.8 to 2.4 s. The gateway took one lock three times for every post. Queues that
overflowed dropped messages, and every call was sent again after 700 ms, so an overloaded node got more work.

A lane now both accepts and finishes a space's events, so it can see nearly all of their wait.

## The measure

| Option | Verdict |
|---|---|
| The least delay in an interval, as in CoDel | Reasoned about. An event whose space is in line already waits for nothing, so the least is always short. |
| The mean | Reasoned about. One space's backlog decides it. |
| **A geometric mean, shifted by the target** | Built. One logarithm for a wave. |
| The wait for the executor's thread, reported in each wave | Built first, because no limit is futile against a pure queue. With stores and executors apart it read 40–180 ms while events took 200–700, the rest being queues at the sockets, and one lane in three ever limited. Removed. |
| **From acceptance to the wave, above a base** | Built. The base is what events take while next to nothing is under way, which happens by itself when a limit begins. It stands in for the old rules about futile limits. |

The waits in the lane's queue and for the Raft thread are added. A sync's time is not, so a slow disk is no overload.

A backlog counts as shrinking if its size is a fifth below its peak. Going by the delay, as before, refused a burst of one second: in a
queue that is served in order, the delay goes on growing while the backlog drains.

## The limit

| Step | In the model |
|---|---|
| A window that is multiplied by 0.8 to 1.2 | With one space it swung: 85% of the peak, p99 280 ms. With commits of 400 ms, 78%. |
| Steps by Little's law, steered only by the wait for a space's turn | 100% in both, p99 100 and 160 ms. With 2,000 spaces, 2.4 s: overloaded spaces did not count, and the rest flipped in and out. |
| Under an overloaded lane, each space that lags is limited at once, and gets room last | 100% and under 220 ms for 1 to 9,000 spaces. A quick space beside 100 slow ones is never refused. |

Real processes then showed a case that the model had not. With 300 spaces to a lane, a turn comes soon though each has a backlog, so the lane
saw nothing, and the spaces' own gauges came and went: p99 4.9 s. Once eight spaces lag, their whole wait now counts for the lane: 368 ms
in the next run, over shared connections, at 123% of what half the load had completed.

Learning the base in steps, or from the wait for a turn, left it 50 ms short of a true 400. The window then stopped growing, and refused a
tenth for good. Learning it while calm, or while backlogs drained, took spaces' own queues for the base.

Three floors keep a limit from starving anyone. Unless its lane is overloaded too, a limited space has room for three waves, so a slow network
does not hold it down. A lane's limited spaces together have room for 64 events, if they finish those in a second. And a refused request's own
limit grows by a tenth for each second since its first refusal. A space's delay counts only events at most one hop from a client.

## What is left

- **The threads that serve sockets are not covered.** Over HTTP with stores and executors apart, they answered fewer requests than were
  offered, refusals included, and the queue stood outside. A refusal costs them nearly what an acceptance does. It now also costs parsing and
  a hand-over to the lane, which the gateway's own limit saved. We did not measure that.
- In the model, 300 spaces that are 80 ms from their executor stay limited after the flood, and lose a third of a load that would fit. The
  lane never empties enough to learn its base. At 30 ms, 9,000 spaces are released.
- It is one mechanism, but no less code: 675 lines against 651. The base and the rules for spaces that lag cost what merging had saved.
- The first 3 s of a flood are still accepted, and wait for seconds.

## Retries

A queue between nodes that overflows now resets its link, at either end, so a sender learns of every loss. A node that answers other calls is
then busy and not lossy, and is waited for. The wait ends after 2.5 s all the same, since the readers' queue still drops, and the simulator
loses single messages. In the test, a leader that answers half of 10,000 calls a second gets no resend in two seconds, and a silent one under 500.

Searches for a leader have a budget by spacing and not by tokens: one dead shard's calls would take all tokens from another's failover.

## Events that multiply

The old charge held a thread to 1,000 added events a second, so a job of 30 pages of 1,000 took 25 s. Nothing tells it from a runaway.

| Option | Verdict |
|---|---|
| Only a lower class in the executor's line | Reasoned about. It protects that thread, while the log, the followers and the sockets fill up. |
| Keep the charge, but let each event that causes none pay one back | Built first. It freed a paged job, but a tree of work still grew by 1,000 a second on an idle cluster. Its holding of single programs stayed. |
| Hold back deliveries at the store | Reasoned about. Timers and triggers multiply without any. |
| **A lower class, and a window that is sized by the wait for a commit** | Built, after LEDBAT. One round trip covers every stage, in both layouts. |

A program waits for a commit after each portion of its backlog. The portions of a lane's spaces come to between 256 and 8,192 runs, writes and
effects. They grow while a commit takes at most 10 ms longer than it lately has at best, and halve otherwise.

`bench shapes job` took 1.0 s with pages that send the next, and 1.3 s with a client that posts them, and no other post was refused; two
other runs had 2.1 against 2.3 s (the version below) and 3.7 against 2.7 (the final code, beside a compiler). Our first
version of that case sent the notifications to the job's own program. Each page then waits for the last one's notifications, and the old charge hardly bit: 4.1 s.
With a second program the old code fails the case by a 429. Posts had been refused for the wait of the job's events, which now give no sign. Beside 16 spaces whose sends double, `counter` at 1,000 a second
missed nothing, with a median of 36 ms against 21 alone. The p99 was 94 against 124, which is the machine's noise.

The price: on an idle cluster a runaway reaches its limits of a million events and effects, and its space's size, far sooner.

## The rules in full

Each lane, the thread that leads a share of a node's spaces, takes in work by class.

| Work | When the lane is full |
|---|---|
| **Usual** posts and writes: up to 1.5 times what their space has made in the last 5 s or so without trouble | They go first, however large the tenant is. |
| **Excess** ones: all beyond that | They wait until the accepted events need less than about 10 ms of CPU time. Spaces get equal CPU time for their excess, and pay for the effects and triggers that it causes. |
| Timers that are due, and index builds | Timers fill the lane up to 60% and builds up to 80%, or wholly if it has no clients. Timers get at least 8% of it, about 1,000 a second, and as many more as clients' events are setting just then. One other space's backlog can fill the lane. A build takes at least ten steps a second. |
| Effects and triggers | They are not refused. [A backlog of them](triggers.md#hops-and-multiplying-events-in-full) runs on spare capacity. |

A **burst** only waits, and is accepted whole after 1.5 s at the latest. In a **surge**, excess that has waited 50 ms gets 429, or 300 ms if its space is only a little over the usual, or over it for the first time. Refusals end as soon as the load fits. A lane takes the excess for a surge once its queue

- has lasted 1.1 s without shrinking, and has waits of 300 ms. On a lane without usual work, it must also hold 3 s of work or be full; or
- has **stood** for 3 s: its delay has stayed at 200 ms or more, or at 2 s with under 256 waiting, and it has not fallen a fifth below its peak.

So a hiccup is not refused, nor a second at three times the peak, nor a backlog that shrinks. If usual work alone is too much, less of it counts as usual, until it waits about 50 ms.
A planned move takes the spaces' usual rates along. After a failure the new leader does not know them, so only the second rule counts for 5 s, and in a surge those spaces have only equal shares until it ends.

**A space that cannot keep up with itself** is limited once its own queue of events has stood for 3 s, or as soon as they wait 300 ms if it is part of a surge. A post is then refused while more events are [ahead](../docs/limits.md#a-spaces-backlog) of it than the space finishes in about 100 ms. Beside another program's standing backlog, a program that keeps up may also have a burst of about 100. What it was sent until then is all accepted. So that this is not minutes of work, the 3 s end early once the queue has grown by a quarter, to at least 64 events and 10 s of runs.

**Timers can be late.** Spaces with due timers take turns, of up to about 10 ms each. Whether a [cancel](../docs/programs.md) is in time goes by when the timer was due, and not by when it fires.

Direct writes also wait while a handler that keeps losing to them has its turn. A turn that lapses before the handler has ended is followed by one that is twice as long. When a turn ends they go through until they have written 32 MiB, with their `onChange` events, and the rest get 429. The space's other programs commit at its end, or after 100 ms if it waits for loads, unless they write what the handler has read. It waits for the handler's loads for at most 1 s, and after many losses in a row for twice as long each time, until the handler gets through. The same goes for the loads of the derived values that the handler waits for, however deeply they are nested. A single load is waited for at most 10 s, or twice the run's slowest load so far if that is longer, and the turn ends at most twice that long after the loads stop being answered. A repeat of a write that has been applied does not wait. A derived value that nobody reads or follows takes no turn. A followed one whose loads need over 10 s gets turns as a handler does, and then none for twelve times as long as the last. Writes under an index also wait while it is [far behind](../docs/indexes.md#building).

A request also waits while its shard's log is behind, for at most 2 s. At most 32 MiB wait in a lane, and half of that for one space.

**Repeat a refused request under its idempotency key.** The longer it has been refused, the more room it gets, so the oldest gets in however
often others ask. It keeps that standing for 30 s between tries. A lane remembers 14,000 requests, and a user's requests without a key count as one.

- A node that passes on over 300 such refusals a second makes most of them itself. Of a space whose posts are mostly refused, it asks the leader about twice as many as that takes. An old repeat has no advantage there.
- A node that is passing on refusals reads its sockets in batches, which adds up to 4 ms to everything that goes through it.
- Events that wait mostly for loads, their own or those of their program's earlier events, or that have no executor, are no sign of overload: their space takes posts up to the 100,000. Nor is a slow sync.
- Refusing does not help where the threads that serve sockets cannot even read all requests. Those then wait outside.
- Nodes do not add to an overload. A call to a node that answers others is sent again only after 2.5 s, and a thread sends at most 200 calls
  a second again for lack of an answer.

## Where it is in 0.4.0

Work that a lane cannot do yet waits before its acceptance, where it delays nobody and can still be refused. Each wave reports the CPU time of its runs, and how long
they waited for their thread. From that, `store/admission/` keeps an account for each space, a window of unfinished work, and the time that is spare for timers and
index builds. [Overload](../docs/limits.md#overload) has the rules. A gateway follows the leaders' refusals, so that most of a flood never reaches a lane (`gateway/floods.rs`).
