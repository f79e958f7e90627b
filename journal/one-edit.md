# An event in one edit

An event whose holder shared its leader's lane still took 5.9 messages within the lane, two edits, a queue row that was put
and deleted, a waiter, and a call with a timer. A miss added a round and a second run. A throw-away trial, with a second path
and a second cache, saved 20 to 38% of all CPU, and gave wrong answers when it was switched on under load.

The same on one path saves **about a tenth of a lane's time, with runs from nothing to an eighth**. The aim was 35 µs for the
scheduler and the rules, and **it was not reached**: their own functions take 29 µs, and most of another 55 is what they call.
The source grew by about 800 lines. [The last section](#the-rules-in-040) has the rules.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| How the holder reaches its leader | Two plain calls that the leader may decline. The holder then sends its usual message, so faults, damage, congestion and former holders need no new code. | A path of its own for easy events, as in the trial. |
| What one edit is | Each rule succeeds or fails alone. Only the hot header, the queue rows, the waiters and the watch on the lease wait for the close. | One `Edit` for post and wave, where a refused wave would have to be undone in part. |
| How rules see events without rows | A view that shows them as rows. | A change to each of the four rules that read the queue, which a fifth would miss. |
| When the log may be cut | Only while no edit is open. All close after 256 KiB. | |
| Which misses are answered at once | Single rows, 16 for each job. After that a loop is better off with [reading ahead](miss-in-mid-run.md). | Ranges, since a scan over deleted rows has no bound. |

The feed stays, as a value that is handed over, and both sides share one copy of the event. It keeps the holder's cache at the leader's seq,
which is what makes a load on the spot right.

## Figures

Two builds ran at the same time, each on four cores of a shared EPYC VM, without LTO. Cells are a lane's µs for each event.
Unless it says otherwise, a row is `tidewell --scale 0.2 --doc-scale 0.02` at 12,000 a second on one node, which gives a lane the rate of the main job.
Each pair is one run of about 10 s, and a few percent are noise.

| Change | Without | With | |
|---|---|---|---|
| The miss within its run (4ecafe2f) | 182 | 162 | |
| The wave by a plain call (ff9ecfdb) and the open edit (502c4be1) | 172 | 151 | Not told apart. |
| One space at a time, against accepting all posts first (9b2d5ba5) | 126; 217 | 118; 225 | Saturated at 17,000; and three nodes on the four cores at 7,000. Kept for the first. |
| All of them | 158; 236 | 149; 237 | The second on three nodes at 7,000, where a lane has a fifth of the rate. |
| All, `projects --scale 0.5` at 1,200 | 1,141 | 1,024 | |
| All, `hot` at 10,000 | 48 | 42 | The p99 was 8.1 and 9.7 ms. |
| All, `--executors 2` with three stores at 4,000 | 326 | 303 | In this row and the last, the builds differed in a few other commits. |

The first two rows add up to twice the fourth. The machine was slower while they ran, and we did not repeat them.

Two more attempts gained nothing, and were not kept. Each ran twice, with the sides swapped.

| Attempt | Without | With |
|---|---|---|
| Fewer allocations: one buffer for all edits, and small footprints, read sets and lists of writes inline. With it, prefetching a resident, its program, and the nodes that a run will outdate. | 129, 137 | 132, 134 |
| Fetching ahead for 16 posts at once, in one short loop for each link from space to program, node and document, so that the waits overlap | 136, 137 | 137, 137 |

One part of the first stayed: every derived value had copied the header's cold parts, to store an unchanged count.
Graph nodes turned out not to be rewritten when they are unchanged.

## What it costs

- A lane may wait for the disk in the middle of a run. The bound is the one that it had between rounds: it stops once seven of the node's last 64 small loads were slow.
- A post is accepted only after the runs of the spaces before it in its round, as long as those are quick and the round has time.
- A space with an open edit cannot be evicted from the leader's cache, so that may be over its bound until the round ends.

## Planted faults

| Fault | Caught by |
|---|---|
| A load within a run skips the pending writes | The simulator, seed 22 |
| An event that is left after a wave gets no row | Seed 0 |
| A finished event gets a row all the same | Seed 0 |
| Rules do not see events without rows | Seed 8, and a test |
| A load is answered at another seq than the holder's | Not by 50 seeds, since a holder on the lane is hardly ever behind. A test was added, which does. |
| A reader's load is frozen while an edit is open | Not by 50 seeds, probably as the load is only asked for again. A test now does. |
| The log is cut within an open edit | A test. The simulator was not tried. |
| A load within a run ignores injected faults | A test. The simulator was not tried. |
| A full layer is sealed while an edit is open | Nothing at first, since it needs 2 MiB in one layer, in the middle of a round. A test now fills one among posts. |

## What is left

A lane's 138 µs, by the function that each sample fell in, with rounds by the tick, no reads for keys and the leader's drain. The first
column is from before those and before this entry's changes. Library calls are not divided among their callers, of which the sandbox is one.

| | Before | Now |
|---|---|---|
| Sandbox | 50 | 41 |
| Kernel | 7 | 8 |
| RocksDB | 11 | 5 |
| Scheduler | 20 | 15 |
| Rules, with keys and effects | 15 | 14 |
| Allocator | 14 | 10 |
| Hash tables | 9 | 8 |
| Copying and comparing | 10 | 8 |
| Pending writes and write buffers | 4 | 4 |
| B-trees | 4 | 2 |
| The rest, mostly small library functions | 22 | 23 |

Apart from copying, no function outside the sandbox is above 2%. The largest are first touches: a cell by its id (3 µs), the program in the executor and again in the
leader (1 each), and the allocator's next free block (2). In a loop, the rules alone take [6 to 9 µs](event-budget.md).

Not built: one manifest for each code in place of a copy in each program, one table of programs for leader and holder, and ranges within a run.
Under `projects`, the two scans with which `fire_timers` begins took 4% of a lane.

## Wrong guesses

- That most of the trial's gain came from its messages and rows. It also had no jobs, journal or footprints, and those stay.
- That a space goes cold between the phases of a round. At low rates a round has one event, so there is nothing to gain by the order.
- That the waits for memory could be overlapped. The time moved to the look-ups that fetch ahead, or else was never there: the VM has no counters to tell.

## The rules in 0.4.0

The steps are those of [an event's path](one-commit.md#the-rules-in-040).

A lane works in **rounds**. It gathers a round's posts and effects by space, and takes one space at a time through steps 2 to 7, so that they
share a wave. Meanwhile the space's edit stays **open** (`store/shard/spaces/open_edits.rs`): its new events have no queue rows and no waiters, and its header is not written.
Closing the edit makes those, for what has not finished. The round's due timers and triggers share it too.

A space's data has mostly left the processor's caches by its next event. So a lane keeps a **trail** for each space and program: the addresses that its last events used,
which the next one prefetches together (`model/seams/trail.rs`). No result depends on a trail.

The holder makes two plain calls of a leader on its lane (`model/seams/near.rs`). The leader may decline either, and the holder then sends the message
that it would send to any other. So there is one scheduler, one cache and one set of rules.

| Call | Declined when |
|---|---|
| Load one row, within the run | More than six of the node's last 64 small loads took 300 µs; the read fails; the space has an injected fault; or the holder is not at the leader's seq. The holder does not ask for ranges, after a job's sixteenth miss, or while memory is short. |
| Judge a wave, and feed its verdict | The shard is congested, or the wave is so large that it must take its turn. |

| Danger | Rule |
|---|---|
| A slow handler holds back an acceptance. | No edit outlasts its round, and a long run is paused when that ends. |
| A busy space runs ahead of the others. | The same line of spaces picks every run (`executor/rota.rs`). Once a space needs more than a few short runs, the lane accepts all other calls first. |
| A refused wave undoes an acceptance. | Each rule in an edit succeeds or fails alone. |
| A log entry, a load or another rule lacks the rows that were put off. | All edits are closed first. The rules that share an edit read the new events as if they had rows. |
| An event crashes its node again and again. | One that does so within its first round has never been accepted. A space whose lease moves without a commit waits twice as long each time. |
