# A miss in mid-run

A run that reads a document which is not cached cannot go on until it has loaded. It can be suspended on its
fiber, which holds a whole guest memory meanwhile, or thrown away and started again, which repeats its work.
Commit 8860b84 has every variant below, behind the constants in `crates/model/src/trial.rs`.

| Variant | |
|---|---|
| Suspend | Every blocked run is kept while there is room: about 340 for each thread here. |
| Restart with read-ahead | No blocked run is kept. From its eighth single miss on, a miss also loads the documents that follow it, as many as the run has read, since only a window that doubles keeps the reruns from costing the square of the loop. |
| Suspend with read-ahead | The same guess, with a fixed window of 64 documents or about 32 KiB. |
| Both | As the last, but while 48 runs are paused, one that has read fewer than 64 documents and has never used up a time slice is restarted. **Kept.** |

Running on past a miss with a stand-in value, only to learn which ids come next, was reasoned about and not
built. It would find scattered ids too, but program code would run on placeholders, and the rule that it never
does is easier to check than that nothing of such a run escapes.

## Figures

Release builds, three stores and two executors on four cores of a 32-core EPYC VM. Other work, on those cores
too, kept the load average between 90 and 290, so CPU time says more than waits do.

**Long loops**, `bench shapes loop --scale 0.5`: one `ctx.get` for each of 5,000 cold documents. The median of three
rounds, and the CPU time of all nodes. Cached, the loop takes 20 ms.

| | In order | Along a linked list | One document in twenty |
|---|---|---|---|
| Suspend | 1,038 ms; 1,157 | 893 ms; 967 | 650 ms; 793 |
| Restart with read-ahead | 140 ms; 133 | 126 ms; 137 | 1,449 ms; 1,463 |
| Suspend with read-ahead | 65 ms; 70 | 121 ms; 120 | 886 ms; 737 |

**Many short runs**, `bench cold --others 2 --rate 0 --doc-scale 0.02`: 4,000 runs that each block four times. The CPU
time of the thread that holds the space, for each run of the benchmark.

| | Thread, s | Drained, s | Executor's peak, MiB |
|---|---|---|---|
| Suspend | 2.81, 2.63, and 4.17 with the loading of the data | 4.3, 4.7, 7.2 | 445–455 |
| Restart | 2.40, 1.99 | 4.1, 3.7 | 358–360 |
| Both | 2.00, 2.08, 2.07 | 3.9, 3.6, 3.7 | 427–433 |

**`tidewell`**, `--scale 0.01 --doc-scale 0.1 --rate 1500`, 8 s, twice each. The handler threads used 2.56 and 2.49 s
suspending, and 2.31 and 1.98 s restarting. The executors peaked at 155–195 MiB against 80–97 MiB. "Both" was not
run on it in this comparison.

## What we had wrong

We took suspending and reading ahead for rivals. Suspending removes the reruns of a cold loop, but the loop's
cost was its round trips, about 200 µs of CPU time each, and only reading ahead removes those.

We also expected suspending to win whenever there was room. For short runs it loses: a rerun costs tens of
microseconds in a memory that was just used, while hundreds of paused runs each need a memory of their own. The
48 and the 64 are first guesses and were not tuned. In these builds a runner kept at most 64 idle machines; it has
since come to keep more, which should narrow the gap.

The first version only looked forwards, and a test that counted round trips showed 1,746 for a loop that went down
through 2,000 ids. It now follows the direction of the last two misses. The figures above are from before that.

The same cost is paid by the first paused run, since the next run must then use another machine. So a run that blocks within 100 µs
is now always restarted, and an ordinary load keeps one machine warm. That change was measured only [together with others](cold-start.md).

Reading ahead does nothing for ids that are scattered thinly, and cost them between nothing and a sixth more
CPU time in two comparisons. `ctx.getMany` is the remedy there. Small documents among very large ones would have made each miss
load megabytes, so a space whose guess comes back large stops guessing for a second.
