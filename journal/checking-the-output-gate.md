# Checking the output gate

Handlers run ahead of their commit, so any output may tell of a run that is then lost with its leader.

## Random faults are not enough

`chaos` judges answers, reads, watches, requests and effects, but it meets the gate only when a fault falls between a run and its sync. It
reads no logs and no queue. A derived read reaches the executor's own gate only if the leader has passed it on before the fault.

So `promises/gate.rs` makes that moment last. It cuts the leader off from the other stores, posts, sees the executor's count of runs rise,
asks for every output, and kills the leader. One derived read is begun before the cut, and waits for a slow load until the handler has run.

The handler tells its event's id, not a word from the payload. A gateway repeats a post, and the proxies hand it over after the cut, so the same
payload may rightly commit under the next leader. An id names its leadership, and cannot.

To see the test fail, the gate was opened for one kind of output at a time:

| Let out early | Both roles | Apart |
|---|---|---|
| A 202; a result; a read; a log line; a watch's push; an HTTP request; the executor's derived answer | Each fails | Each fails |
| A delivery | Passes: the node that is cut off reaches no target | Fails |

That last row is why both layouts are tested. The other fault tests each take one layout.

## A cancellation that only looked early

With `ClockJump`, one simulated seed in 400 reported `CancelIgnored`. A timer was due at 4.1 s of true time and fired. Its cancellation
was accepted after 5.4 s, by a leader whose clock was then 38 hours behind. The system was right: the checker had ordered two events by
their clock readings.

| Option | Verdict |
|---|---|
| Keep `acceptedAt` from going back | One clock that is days ahead would then hold a space's time there. |
| Skip the check in runs with jumps | It hides real faults, in the runs most likely to have them. `EffectEarly` was skipped in this way. |
| Tell the checker each clock's error over time | Chosen. It asks whether any clock can have shown the due time between the two events. |

The same question decides `EffectEarly`, so runs with jumps now check both.
