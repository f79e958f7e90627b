# A backup's first points were dated by a doubt

**Found by** the [recorded check](../checking-0-6.md), with seeds 60111 and 80111. `backup --follow` began while one of three machines was dead and another's clock was an hour ahead. It printed a date an hour ahead, and a later restore by that date got a newer point.

**Cause.** Without a sure time to count on from, a point took the latest possible one, and nothing showed that it was a guess. Once clocks agreed, such points were all moved to that moment. Until then, a restore to a moment silently got a state from an hour before it.

| Option | Verdict |
|---|---|
| Take no point until the time is known | The cluster still takes writes, has already lost a machine, and would have no backup. |
| Ask the command's clock, or the place's | Either may be the wrong one. |
| Print both bounds | Honest, but the dates stay useless although the command can learn them. |
| Take the points undated, and date them later | Chosen. |

**Fix.** Such a point also stores the earliest possible time, which marks it as undated, and the command prints no line for it yet. With the first sure time it counts back on its monotonic clock, writes each date, and prints the lines.
If the command ends before that, the next can only narrow the span. The latest point is restored as ever. A restore to a moment that an undated point may lie on either side of is refused, and names an exact `--at`. A single backup says how old it may be.

**Cost.** Output pauses during the doubt, while the cluster's metric of the backup's age goes on. The command of 0.5.0 takes a point that is still undated for a damaged one. Dated points are stored as before.

**Tests.** `points_that_begin_beside_a_dead_machine_and_a_wrong_clock_…`, on real nodes, and `a_restore_to_a_moment_guesses_nothing_…`.
