# Counting what programs use

**Problem.** Nothing told which program used the CPU, and a canary that broke a query in 25 spaces showed in no list. The figures must be at most 15 s old and
never too high, for 1% of the main job. That has 300,000 programs in 9,000 spaces at 40,000 events a second. So a space sees about 50 events in 12 s, of some 25 programs.

## Options

Only the last was built. The others' costs are arithmetic.

| Option | Cost or flaw |
|---|---|
| A row for each program and hour, written with the wave | Exact, but one more row read and written for each event. |
| The same rows, written from memory every 12 s | Still a row for every second event. |
| The leader counts in memory, from the waves | It sees no queries and no derived values' time, and each handover or split would lose its counts. |
| One row for a whole lane's spaces | The fewest rows, but it belongs to no space, so splits, backups and reads of one space would each need a mechanism of their own. |
| **The holder reports for a space. The leader appends that as one row, and folds 24 to 47 of them into the hour's row.** | Three rows for 50 events, and no read but at a fold. |

## Never twice

A count leaves the holder in exactly one report, and the header remembers the numbers of the reports that it has taken. The number comes from the executor, since a space can be opened twice in one epoch.

The first sketch took reports only under the present lease. A report then follows its waves in the same log, which is all the proof it needs. But every planned move, split and
rolling restart would have lost 12 s, and so would a deletion. So a lease has an account that outlasts it, with the seq at which it ended. Each count names the seq that it rests on, and counts
are merged only once both are known to have committed. A wave that ran ahead and was lost is beyond that end, and is counted only by the next holder, who runs it again.

`sim --usage` gives each program one event in its life. With shared programs, the counts that crashes lose would hide doubled ones.

| Code | Seeds that fail | The first |
|---|---|---|
| Planted: a report's number is not remembered | 21 of 60 | 3 |
| Planted: the lease's end is ignored | 13 of 60 | 6 |
| As it is | 0 of 300 | |

The first 80 counted 38,751 of 43,920 runs. The 20 of them whose only faults are evictions must count all, and did. So did a real cluster, once, whose node was told to stop just after 150 runs.

## Deletions and restores

A deleted space keeps its usage, under its tenant, or whoever ran up a bill could erase it by leaving. Only the admin's list shows former tenants.
Restoring one space leaves its usage alone: the work was done. A whole restore brings rows and header back together.

Failed queries stop making a space failing at their program's next deploy, so that the list is clean once a canary has gone back. A report that was under way
says which seq its failure saw, and is ignored for that if the program is newer.

## Cost

`bench tidewell --scale 0.12 --doc-scale 0.02 --rate 4800` has the main job's events for each space. Builds without and with usage and [causes](causes.md) ran side by side on four cores each, for 24 s,
on a loaded machine that doubled an event's CPU time. They changed places between pairs.

| For an event | Without | With | Mean |
|---|---|---|---|
| µs | 417, 406, 397, 420 | 409, 411, 397, 416 | −0.4%, within the noise of 2% |
| Bytes between nodes | 1,591, 1,621, 1,616, 1,600 | 1,618, 1,630, 1,644, 1,615 | +1.2%, so **over the 1%** |
| Bytes to disks | 5,460, 5,643, 5,625, 5,507 | 5,524, 5,631, 5,631, 5,593 | +0.6% |

The new functions and their sorting have about 0.5% of the nodes' samples. Those runs are too short for a fold, which comes once in about 1,900 events: its cost is not measured.

**A wrong guess:** that bytes would be no concern. The first build, with whole names and seven numbers for each program and whole ids in causes, added 5% and 7% between nodes, in two overloaded pairs.
An entry now leaves out what its name shares with the one before, and the four counts that are mostly 0.

Reading the sum of a space with 20,000 programs took 20 ms, all its lines 0.4 s, and the sums of 3,000 spaces 0.8 s. A page decodes each hour that it touches whole.

## The reports in 0.4.0

A holder counts what its programs use, and sends a numbered report every 11 to 13 s and when its lease ends. The leader stores that as one row, without a read, and folds
some dozens of them into the hour's row. The header has an account for each of the last three leases, and for all of the last two minutes: which reports were taken, and at which seq the lease ended. So a resend
changes nothing, and the runs of a wave that was lost with its leader do not count. See `executor/usage.rs` and `store/rules/usage.rs`.

## How CPU time is counted

- An attempt that is thrown away, or is ended for reading too much, adds no CPU time.
- A step of a run that takes under 0.5 ms is timed by the wall clock, so on an overloaded machine `cpuMs` includes some waiting for a core.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Usage, causes and going back: usage**

| Figure | Counts |
|---|---|
| `queries`, `failedQueries` | Results of queries, once for all watchers who share one, and errors other than rejections. Those errors also go into the space's log, once in 10 s for each query. |

- Counts are never too high, but they can be too low. A node that crashes or is cut off loses the counts of its last 13 s, and so does one that stops while a space has no leader. Such a fault of a leader can lose those of its last commit.
- A removed program's usage stays. So does a deleted space's, under its [`tenant`](../docs/spaces.md#tenants) in `GET /v1/usage`.
- Restoring a cluster brings its usage back. Restoring one space leaves it as it is.
