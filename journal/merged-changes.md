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

The review missed a fifth, which the checker found on a slow simulated fleet. A wave's runs take their place at its commit, after clients' commits that the holder has not seen.
Such a commit conflicts with the wave only if it touches the value's new inputs, and it may touch the old ones. It now counts as a step too.

The answer is one for the whole space, so a quick value's event can say `merged` because a slow one is behind. That errs on the allowed side.
A value that changes and changes back within a merge has no event, and now no warning either.

## Documents

Only the executor knows which runs wrote a document. It says so in two spare bits of the write's run number, from version 6: one run, and one user.
The bits state what is known, so their absence is safe. An executor that has not heard of `finalize` sets none, and the store then judges by the whole wave: merged if it has several runs, and a user only if all its events have the same.

## Evidence

The scheduler's oracle replays each wave run by run, and evaluates every derived value between them. An event must say `merged` unless one step took the value from `before` to `after`.
That holds in all of the scheduler's random tests. One of them also requires that awaited commits never say it.

The checker holds each event without `merged` to one commit, and 120 new seeds of the simulator pass. On real nodes under imports, deploys and faults, 789 of 3,033 events of derived values said `merged`, and no other had passed over a state.
