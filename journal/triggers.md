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

## The limits on one commit's events, in full

A commit queues all its `onChange` events or writes nothing. Each event counts its `before`, its `after` and about 200 bytes,
once for each trigger that matches. So under four triggers, one commit can update about 3,700 documents of 1 KB.

| Over 32 MiB | Then |
|---|---|
| A client's commit | Gets 413. Send it in parts. |
| A run | Fails with `limit_exceeded`. Write a part, and send the program the rest. Runs that are too much only together commit apart, as do derived values. |
| A derived value, counted as both `before` and `after` | Holds the error `limit_exceeded`, until it shrinks or has fewer triggers. That also holds between a handler's writes, and from the deploy that adds one trigger too many. |
| The old value of a derived value that has gained triggers since | Its events are listed as failures, without `before`, and can be retried. |

A [confined program's](../docs/confinement.md#what-programs-still-share) triggers count for this only in its own runs, and in commits that change over 4 MiB.

All the rows that one request or wave writes come to at most 80 MiB, which is the sum of the other limits on a commit or a run.

## Hops and multiplying events, in full

An event counts the hops that have led to it from the event of a client's post or write, or of a delayed send. Hops through `onChange`
may come to 64, and those through sends, requests and replies to 10,000. Neither kind resets the other. The event that would
pass a limit, or the run that would send it, fails with `limit_exceeded`. Longer work goes on after a `delayMs` of 1.

Hops follow the real cause. What several runs change in one commit counts from the one nearest to a client. A run that reads a change
no older than its event counts from that change, if it is nearer and no other run of its handler has done so. So a trigger that
mends what clients keep making stale never runs out of hops. The handler's other runs that read the change add no hop, so the same holds for
many chains that share an input. Each write of a client starts a new count, so a runaway on a document that clients keep writing is cut only
once 64 hops fit between two of their writes.

A backlog of 64 events or more that are two or more hops from a client, or descend from a delayed send, runs on spare capacity. On an idle
cluster that is full speed. Otherwise it gets a few runs each time that the other spaces have had theirs, and slows down once commits take 10 ms longer than at best.
Only the programs that have the backlog wait. `GET S/queue` shows that, and `tidewell_executor_yielding_spaces` counts such spaces.

Such a backlog alone gets no post refused. Posts to the same program wait behind it, and are refused if that wait stands.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits: the events of one commit**

The `onChange` events of a commit or run may take 32 MiB. Each counts its `before`, its `after` and about 200 bytes, so under four triggers a commit can update about 3,700 documents of 1 KB. A larger write fails whole: make it in parts. [Confined programs](../docs/confinement.md#what-programs-still-share) cannot make others' small commits fail.

A derived value whose events would not fit holds the error `limit_exceeded`, until it shrinks or has fewer triggers. If only its old value is too large, the events are listed as failures without `before`, and can be retried.

**Programs: when derived values run**

No read or watch ever shows a derived value out of date. Cheap ones commit with the writes that change them, and others follow. A costly one that is read or followed can hold up the writers of its inputs, so use an [index](../docs/indexes.md) in place of listing a growing prefix.

**Programs: `onChange` on a derived value**

- If that is not enough, or the value was behind already, commits go on without waiting, until at most 2 s after it has caught up.
- Changes may then share an event. So may those that come close to a handler's write, a deploy, an import or a change of leader. The last change is always told, even if nobody reads the value.
- Such an event has `merged: true` beside `before` and `after`. Without it, one commit or run took the value from the one to the other. A value that has changed and changed back in between makes no event.
- A confined program's trigger makes no commit wait its turn. A slow value may reach it [only once the writes pause](../docs/confinement.md#what-programs-still-share).
- A new derived value's first result does not fire its own program's triggers, unless an input changes before that result is stored. It then comes without `before`.

**Programs: gaps**

Writes wait about 12 s for a followed value whose loads fail or are very slow. Removing a confined program, or changing its rights or limits, waits at most about 8 s for followed values to catch up with such a commit, and less if other writes were waiting already. Those that are still behind then have gaps.
