# The sixth release's figures

[Performance](../docs/performance.md) has the method and the table of 0.6.0, and [nine machines](nine-machines.md#9-the-release-on-nine-and-on-six) the runs on separate ones. This is what they leave out. Times are in ms.

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| Within the limits for five minutes | 50,000 a second | Not 40,000, in three runs. 50,000 held for 20 s in two of three. | **Missed** |
| CPU for an event, at 25,000 | 0.6 times a35585d0 | 0.76, by the medians | **Missed** |
| The p99 at 25,000 | 20 | 25, 24 and 19 | **Missed** |
| Bytes between nodes | 1.8 KB | 2.7 to 2.9 | **Missed** |
| `counter`, `hot` and `projects` | None a tenth worse | 0.71, 0.93 and 0.93 times the CPU | Met. `shapes`, idling and separate executors were not run. |

[The roofline](event-roofline.md) accounts for the CPU time.

## Five minutes at 40,000

| Run | p99 | p99.9 | Longest | Missed, of 12 million | The cluster's history |
|---|---|---|---|---|---|
| 1 | 63 | 194 | 763 | 0 | Three stalls for the disk |
| 2 | 82 | 303 | 920 | 0 | Three for the disk, and two of queues |
| 3 | 233 | Missed | | 25,211 | Three for the disk, six of queues, and four handovers |

The host withheld under 3 s of CPU time in each round. We had chosen this rate as a safe one, since 50,000 had held for half a minute, and so repeated [an earlier mistake](fourth-release-figures.md#ten-seconds-flatter).
Every run had stalls that the history puts down to the disk, and which no short run meets. The disk was not the cause: they come with the data in memory too, [when all stacks are first merged](even-merges.md).

## The final check

It ran on `f48ee1a1`. The only later change of code is the fix of the last row, which no real node's settings reach.

| Check | Result |
|---|---|
| [The independent checker](checking-0-6.md), with rolls from a35585d0 | No wrong answer, loss or stall |
| 199 scripts that reproduce earlier bugs, four of them adapted to announced changes | 197 pass. One of those could not set itself up on the busy machine, and passed alone. Two show the known waits after two faults. |
| Seven scenarios of a calm cluster, three times on eight cores of their own | All 21 pass, with no refusal. The longest waits were 65 to 78 in growing, 45 to 75 in shrinking, 53 to 56 in a repair, and 83 to 192 in a rolling restart. `cold` drained in 1.4 to 2.1 s. |
| 3,000 new seeds of `--timers` | All pass |
| 20,000 new seeds | One failed: [a short patience ended every long transfer](bugs/a-short-patience-ended-every-long-transfer.md). |
