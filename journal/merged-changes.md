# Saying that a change is merged

**Problem.** A wave holds each document once, and a derived value is computed only for the newest state. So one `onChange` event can stand for several runs or commits.
At a35585d0 only a log line told of that, once a minute, for derived values, and never to a confined program. And the event named the last run's user, so an audit trail gave one user's edit to another.

## Options

| Option | Verdict |
|---|---|
| Fire for each stored value, and promise no more | It deletes pacing, but takes back a released promise: an event for each client's commit. |
| Tell of every state | For arbitrary code that needs throttled writers or an unbounded backlog. |
| End a wave when a second user writes a followed document | Exact, but a hot document would commit one run a round trip. |
| **Keep the events, and mark those that may be merged** | Chosen. |

`merged` is a field of the payload, beside `before` and `after`. As a new source of events it would have needed new rows for events, failures and deferred changes, and would have waited for `finalize`.
In the payload it survives retries, deferral, backups and old executors as it is.

## The rule, as reviewed before it was built

A *step* is a client's commit, a deploy, or a run that writes. A value is a function of what it reads. So its change is of one step if no earlier step touches its old inputs, and no later one its new inputs.
The store knows both sets from the stored graph and the wave. The review found four holes in the test that had decided on the warnings:

| Hole | Mended by |
|---|---|
| All of a wave's runs counted as one step | Each run is a step. A document that several have written counts as two. |
| The wave that passes over a state need not be the one that stores the value | The leader remembers whether the values are behind by one step at most. If it has forgotten, as after an election, the event says `merged`. |
| The inputs of values that only confined programs follow are not searched, on purpose | For those, every step counts. |
| A stuck value is left out of a wave's word that all are current | Its next change is always merged. |

## One rule in place of the cases

The review missed three more:

| Hole | Found by |
|---|---|
| A wave's runs take their place after commits that their holder has not seen. Such a commit may touch the value's old inputs. | The checker, on a slow simulated fleet |
| The same race, a wave later. The unseen commit leads the value to a document that the runs wrote, and the store had forgotten those runs. | The checker, in 3 of 5,000 seeds (610002001) |
| A wave can have a followed value current before it has room for the inputs of the values on the way. The stored graph then lacks what the value reads. | The scheduler's oracle, once deploys no longer hid it |

All three came from a test that said `merged` only when it found a reason. Now an event says it unless the store has a proof. One function, `Lag::take`, sees each step since the values were last current, in the order of the commits. Its state starts as unknown, and goes back there with the leader's memory, an unreadable row, or too many ids. The stored graph counts as the list of inputs only where it has no stale mark.

Refusing a wave whose runs overtake a commit to an input would have made the two orders one. But a space with steady commits would then redo runs that read nothing of them.

A deploy used to count as touching every value. Whether an event said `merged` then depended on whether a wave had consumed the deploy of an unrelated program, which made a test fail now and then. A deploy now touches only values that rest on its program, unless that follows derived values: its triggers can make any value too large.

The answer is one for the whole space, so a quick value's event can say `merged` because a slow one is behind. That errs on the allowed side.
A value that changes and changes back within a merge has no event, and now no warning either.

## Documents

Only the executor knows which runs wrote a document. It says so in two spare bits of the write's run number, from version 6: one run, and one user.
The bits state what is known, so their absence is safe. An executor that has not heard of `finalize` sets none, and the store then judges by the whole wave: merged if it has several runs, and a user only if all its events have the same.

## Evidence

The scheduler's oracle replays each wave run by run, and evaluates every derived value between them. An event must say `merged` unless one step took the value from `before` to `after`.
That holds in all of the scheduler's random tests. One of them also requires that awaited commits never say it. Another races runs and commits over seven documents that each decide what is read next, since wider tests hardly ever met the second hole above.

The checker holds each event without `merged` to one commit, and 2,500 new seeds of the simulator pass. On real nodes under imports, deploys and faults, 789 of 3,033 events of derived values said `merged`, and no other had passed over a state.
