# A hot document with direct writers

Handlers in one space never conflict with each other, but a client's direct write spoils every uncommitted run
that read the document. With 100 such writes a second and a wave that takes 10 ms, most waves lose.
Commit 8860b84 has all three designs, behind `DIRECT_WRITERS` in `crates/model/src/trial.rs`.

| Design | How it works |
|---|---|
| Retry | Spoiled runs run again, and nothing else happens. The control. |
| Turn | A space that keeps losing asks the store to hold direct writes until one wave has committed. **Kept.** |
| Route | The store forwards a direct write to the lease's holder. That sends it back right behind its next wave, and lays it over its view at once, so later runs read it. No wave is cut until the feed confirms it; if something else comes, or nothing for 100 ms, those runs are withdrawn. |

Routing covers only writes with an idempotency key, since a forwarded one may be lost, and without
expectations, since the executor does not know versions that have yet to commit. The others, and deploys, still need
turns. The routed variant was checked by the benchmarks' models, and not by the simulator.

## Figures

Release builds, three stores and two executors on four cores of a 32-core EPYC VM. Other work, on those cores too, kept
the load average at 100–120, which stretched every round trip and overloaded some runs. `bench hot --duration 5s
--warm-up 1s`, once each: events completed a second, runs withdrawn for each event committed, and the direct writes' p99.

| | 500 B at 10,000/s | 50 KB, a few fields, at 2,000/s | 50 KB, read whole, at 800/s |
|---|---|---|---|
| Retry | 2,035; 1.01; 2,228 ms | 1,680; 1.95; 31 ms | 296; 0.70; 48 ms |
| Turn | 8,496; 1.18; 59 ms | 2,039; 0.96; 42 ms | 753; 0.51; 38 ms |
| Route | 2,018; 1.07; 2,394 ms | 0; 0.44; most refused | 787; 0.03; 30 ms |

`tidewell --scale 0.01 --doc-scale 0.1 --rate 1500`, 8 s and about 17,000 runs, twice each, at a load of 190–310:

| | Runs withdrawn | Handler threads' CPU time, s | Direct writes' p99, ms |
|---|---|---|---|
| Retry | 141, 77 | 2.49, 2.43 | 26, 20 |
| Turn | 116, 82 | 2.56, 2.49 | 34, 23 |
| Route | 1, 1 | 2.66, 2.72 | 69, 51 |

## Why the turn stays

Routing is the better design while the store answers promptly: it wastes almost no runs.
But it fell apart in two of the three `hot` runs, where the machine's other work may have had a part. The likely cause, which we did not trace, is that confirmations took longer
than its 100 ms, so that it kept withdrawing runs; a longer patience would instead stall the space after each
refused write. It also makes every direct write of every leased space depend on the executor, which doubled their p99 on
`tidewell` to save under 1% of the runs. And it adds to turns instead of replacing them.

Retry is as good as anything on `tidewell`, and fell behind in all three `hot` runs.

## What the comparison showed about turns

The turn still threw away a run for each that it kept. The writes that a turn holds back land right after its wave,
so the runs made while that wave is in flight are nearly sure to lose. Now only one is made. Its loss tells that the
conflict goes on; without it, a space would leave turns and come back in every other round (reasoned, not built).

| Runs withdrawn for each event | 500 B | 50 KB, a few fields | 50 KB, read whole |
|---|---|---|---|
| Before, one run | 1.18 | 0.96 | 0.51 |
| After, three runs | 0.53–0.69 | 0.49–0.66 | 0.22–0.26 |

The rest is probably lost between turns: a space without a backlog lets direct writes go first, and runs again.

A space that goes on losing now [asks for each turn with the wave before it](failover.md#the-busiest-space-multiplied-every-delay).
