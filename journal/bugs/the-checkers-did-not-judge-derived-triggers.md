# The checkers did not judge triggers on derived values

**Found by** the testers' finds, which the checker, the simulator and the scheduler's tests had all passed. None of their programs followed a derived value, and the replay looked at stored values only once all were current.

**Fix.** The scheduler's replay holds each value that a wave stores against the model's state, and each read against what is stored. From the stored changes it works out every `onChange` that is owed. A new random history adds followers, commits that skip triggers, and removals and redeploys with and without executors. In the checker's program, both programs of a room follow one value, whose changes must form a chain of committed states from the deploy to the read-out.

With each fix taken out again:

| Bug | Random histories of the scheduler fail by seed | Simulator seeds that fail |
|---|---|---|
| [A run that never committed](a-trigger-told-of-a-run-that-never-committed.md) | 2 | 9 of 40 |
| [A value of no state](a-trigger-got-a-value-of-no-state.md) | 10 | 8 of 300 |
| [An index that missed writes](an-index-missed-writes-while-it-was-removed.md) | 6 | Not tried |
| [A value that stayed absent](a-watch-kept-a-derived-value-absent.md) | 1 | Not tried |
| [A change just after a deploy](a-change-just-after-a-deploy-fired-nothing.md) | 0 | Not tried |
| [Skipped triggers](skipped-triggers-fired-for-derived-values.md) | 2 | Not tried |

The simulator's clients remove no program and skip no trigger, and they deploy before they write. So only the scheduler's tests reach the last four.

A followed value changes how a space commits, so spaces without one then had no seeds. One seed in eleven now goes without, and none of the pinned ones is among those.

With the fixes in, simulator seeds 1000 to 3999 passed, and so did seeds 300 to 5999 of each random history.
