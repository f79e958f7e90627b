# Costly derived values, and jobs that multiply

Both made a whole space wait for the work of one of its programs. The figures here are from the scheduler's tests, on a
simulated clock, unless they say otherwise.

## Derived values

A wave waited up to 250 ms for its derived values, and jobs that only read went before handlers. Beside a write that dirtied
10,000 values, an unrelated event took 501 ms. Under a value that takes 300 slices, a writer of its input got 37 writes into 10 s.

| Option | Verdict |
|---|---|
| Compute a value only when it is read | Reasoned about. `onChange` on a derived value would never fire, and every first read would be slow. |
| A shorter limit on the wall clock | Reasoned about. On a busy thread the wait for other spaces would use it up, and cheap values would miss their waves. |
| **A budget of the runner's own time** | Built: 6 ms, and 0.1 ms for each run in the wave, and only while something waits. |

What else it took:

- **Two lines.** In one, a new event's cheap value stood behind the 10,000. Half of each budget now goes to the values that
  have just changed, and half to those left over, so neither starves.
- **Long readers take turns**, where a preempted one used to go first again.
- **A rest** of four times a long run's length, unless a reader asks. Its writers must give way to it in the end, and without
  a rest they did so all the time.
- **A read that has waited for a long run keeps a shield until its wave is cut.** Closings used to be long enough to compute the value
  again. Now a handler would spoil the read each time.

The budget was first 10 ms. An event can meet two closings, the one under way and its own, which came to 67 ms in the test,
whose runs take three times the least that the budget counts. With 6 ms it stays within 50, and the writer gets over 1,000 writes.

On real processes, in a development build on a crowded machine, a write that dirties all values and then an unrelated event
took a median of 34 ms together with 1,000 values, and 36 ms with 10,000. No p99 was taken.

Still open: a costly value that loses to direct writes takes a turn, and no wave goes until it has finished.

## Jobs

[The charge for events that multiply](overload.md#events-that-multiply) made a job of 30 pages of 1,000 notifications take 25 s.
It had two faults. It counted events that were made and not those that ended, and it stopped the whole space, also the
notifications that would have worked the backlog off. Another program's event waited 923 ms.

Now an event that sends nothing pays one back, and only the programs that ran up the debt wait. The job takes under 2 s in
the test, whichever program gets the notifications, and others wait under 50 ms. On real processes, 30 pages of 2,000 took 2.6 s,
which is 87 ms a page against 96 ms for one such run alone. Sends that double are held to the allowance as before.

Beside `--runaways fan-out`, three pairs of runs made at the same time gave `counter` a p99 of 125, 152 and 163 ms before, and 109, 156 and
164 ms after. Two runs of the new code alone had a median of 1.2 s, while the crowded machine gave the cluster only about one core.

This is back-pressure, and not yet a scheduler that knows of spare capacity:

- A tree that really grows, deeper than four levels, still grows by only 1,000 events a second on an idle cluster.
- A runaway that makes many events that end for each one that goes on is no longer slowed. It cannot be told from a long job.

An allowance that follows the neighbours' waits, as in LEDBAT, would mend both. It was not built, since the neighbours who suffer
are mostly at the stores, which an executor cannot see.

## When derived values run

Cheap ones commit together with the writes that change them. A commit that others wait for spends about 6 ms on them, and a little more
for each event in it. The rest follow in later commits, and one that took long rests for four times as long unless something reads it.
No read or watch ever shows one out of date.
