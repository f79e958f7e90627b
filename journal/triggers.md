# Triggers that were dropped, and hops that were miscounted

## A commit's events, all or none

A commit queues its `onChange` events in its own log entry, which must fit a message, so they may weigh 32 MiB. A wave of several
runs that passed this was refused and halved. A wave of one could not be refused, or it would have come again for ever. It committed,
listed one failure, and dropped the rest. Updating 5,000 documents of 1 KB under four triggers ran 15,047 of 20,000, and the handler
answered `done`. A store test even asserted this.

| Option | Verdict |
|---|---|
| Store the overflow, and expand it in later entries | Reasoned about. An event holds `before`, and a run may delete 10,000 documents of 1 MiB, so some limit is needed anyway. Later commits' events would have to wait behind the overflow to keep their order. |
| One payload that all its events share | Reasoned about. It removes the factor of the triggers, but not the 10 GiB, and needs counted references in the queue, feeds, loads and failures. |
| The executor weighs a run before it sends it | Reasoned about. A blind write does not load the value that it replaces, so it would cost a load for each. |
| The store fails the run itself | Reasoned about. The wave's derived values, and the runs after it, have seen its writes. |
| **The store weighs first and refuses; the executor sends less, until one run is left, which it fails** | Built. The run is not repeated: it keeps what it read, so a conflict still runs it afresh. The cost is one refused wave for each halving. |

Derived values fire triggers too, and were dropped likewise, with no run to fail. Three more rules cover them:

- Values that are too much together are postponed, as when a wave is full. The verdict says how many fit. Halving blindly was
  rejected: with one run and one value left it cannot tell which is to blame. Removals can now be postponed too.
- A value that is too much alone becomes an error. It is weighed as both `before` and `after`. Weighing the real change would make it
  alternate, since the error leaves no `before` and the next value would fit.
- Triggers that are installed later can still make a stored value too much as a `before`. Nothing can refuse that change, so each
  event is listed as a failure without it.

The search for other silent cuts went through each `take`, `truncate`, `break` and test of a length in the store, executor, sandbox,
gateway and command line. Pages say that there is more, dropped reads and messages are sent again, and a run's cut log says so. The one
other find was the logs of a derived value, dropped when its wave was full. They now wait for the next.

In the simulator, half of the seeds allow 2 KiB of events, and one post in a hundred floods six watched cells. 150 seeds had 128 such
failures. The checker accepts one only for a flood under that limit, and only if the run left no receipt.

## Hops

One count of 64, in seven bits of a byte, covered sends and changes. A job that deletes 200 documents and sends itself the rest left
2,200 of 15,000. There are now two counts. Neither resets the other, or a loop through a send and a change would never end.
Format 1's count is read as one of sends, which is the lenient choice.

A trigger that rewrites a total only when it is stale also failed. The first guess was the `max` with which a wave merged its writers'
hops. But the failure also comes with eight clients that write directly, where nothing is merged. Each repair fires the trigger again,
and that echo is queued ahead of the events of the clients' next writes. It runs after those writes, finds the total stale, and repairs
it one hop further on. The clients' own events then find nothing to do.

| Option | Verdict |
|---|---|
| `min` for `max` | Built, for documents and derived values. It does nothing for direct writes. |
| Count from the nearest event that waits for the same program | Reasoned about. In a busy space, unrelated documents would keep every runaway alive. |
| Count from any newer change that the run read | Reasoned about. One document that clients keep writing, such as a clock, would renew any number of runaways. |
| Swap counts with the change's own event | Reasoned about. It is exact, but that event may be stored, or not yet exist. |
| **The same, but a change serves one run of each handler, and costs a hop** | Built. The executor remembers recent writes, only in spaces whose triggers fire triggers. |

Changes of the commit that queued the event count too: a client's handler that ran later in the same wave is the usual cause.

What is left: a client's write can renew one runaway for each handler, so a runaway on a document that clients keep writing lives as long as
they do. And of many chains that one shared input keeps making stale, each change renews only the first.

A timer of 1 ms that sets itself again used to be cut at 64 hops. It is now a periodic job. It keeps one event alive, and jobs that
multiply pay for each timer beyond those that fired, as [long delays did](overload.md#events-that-multiply).
