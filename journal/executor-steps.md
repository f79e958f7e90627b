# Fewer steps and fewer loads in the executor

## The problem

The lanes took 115 µs of an event against a [roofline](event-roofline.md) of 45, and the whole event had to lose a fifth. This entry is the executor's half.
**It now runs 22% fewer instructions, and loads less than half as many documents once its cache is full. That is about 2% of a lane in a short run, and 6 to 9% with a full cache.
It is still over three times [its own roofline](executor-path.md) of 13,000 instructions.**

One profile of `f8561793` with call stacks (three nodes at 18,000 events a second, overloaded; 11,485 samples of lanes) gave the executor 20.5% of a lane, with what it calls of libraries.
Its largest items were finding cells (1.5), finding programs (1.1), eviction (1.0) and ending a handler (0.9). Of all callers, trails took 6.3%, and loads within runs 5.0%.

## What an event does

| Step | Before | Now |
|---|---|---|
| The feed | Finds the space, borrows its buffers, and finds the program's line | The same |
| The handler | Finds the line four more times, and the program and each document once or twice. Makes a job, copies it, and copies it again as it ends. Makes dozens of notes in trails. | Finds the line three more times. The job stays where it is made. One event in four makes most notes. |
| The derived value | A second job, and a second look-up of the program | The same |
| Deciding on the wave | Once to put it off, and again to cut it | Once |
| The wave | Sorts and names all that was read, and copies outcomes and effects | Neither |
| The commit | Keeps every written document. Usage is sorted now and then. | Drops those that no run is likely to read. Usage is merged by a table. |
| Afterwards | One more step finds nothing to do. The buffers are given back twice. | No step, and once |

## Method

All builds are optimised, without LTO or a profile, on a shared virtual machine with 32 Xeon cores and loads of 40 to 90.

- **Counts** are callgrind's for 8,000 events of `crates/executor/benches/events.rs`, with its stand-ins and the system's allocator. That benchmark never fills its cache.
- **Side by side**, two clusters of three nodes share nine cores, with `tidewell --doc-scale 0.01` at 9,000 events a second for 15 s. Threads that were not changed differ by up to 2 µs, and the clients' by 5.
- **With a full cache**, one node runs `tidewell --scale 0.085 --doc-scale 0.05 --memory 256MiB` at 4,200 a second, which is about the main job's memory and rate for each program.
  Loads are the node's own count, from the 50th second to the 90th. Two such nodes shared two cores, and several runs were outside the limits on either side.

## Each change

| For a client's event | Instructions | Misses of code | Allocations | Loads with a full cache |
|---|---|---|---|---|
| Before | 56,800 | 4,040 | 33 | 0.366 |
| Surveys in trails | 2,660 fewer in trails | | | |
| And unread documents leave with their commit | 53,900 | 3,940 | 33 | 0.219 |
| And no read set or copies for a wave on the lane | 50,300 | 3,730 | 27 | 0.219 |
| And three steps in place of five | 44,800 | 3,210 | 27 | 0.219 |
| And shorter chains to a cell, proved spans, usage by a table | 44,100 | 3,290 | 27 | |
| And a second chance must be earned | | | | 0.170 |
| The workload's own new documents | | | | 0.100 |

| A lane's µs, each cell one pair | Without | With |
|---|---|---|
| The first two, side by side | 237 | 235 |
| The first four, side by side | 232 | 227 |
| The fifth, side by side | 211 | 210 |
| The first two, with a full cache | 139 | 130 |
| The first four, with a full cache | 142 | 129 |

The first and third rows are within the noise. For the fifth change, two flat profiles in turn had the executor and trails at 63.9 and 61.2 samples for each 100 of the sandbox, so about 0.7% of a lane. The last change was only counted.

**Surveys.** Each note searched its trail, and most found what they had found the last time. Now what lasts is noted by a trail's first two events and then by one in four. Values that the next event replaces go into a ring of six, without a search.
Noting fell from about 2.3% of a lane to 0.8. A span that is new to an old trail is fetched only once a second survey has found it, since documents that a payload names were fetched again and again for nothing.
The price is that an address which has changed is missed for up to eight events.

**Unread documents.** A client's event writes 0.9 entries of a log that no run reads. By estimate they turned the cache over within a minute, which no short run shows, and took the programs' own documents with them.
Each space now has 64 bits for the folders that it has loaded from (`cache/folders.rs`). A document that was written unread, outside those and outside any listing or index, is dropped as it commits.
The price is that what was written before a folder's first load must be loaded, as after a move. Two folders that share a bit only behave as all did before.

| Other option | Why not (*reasoned*) |
|---|---|
| Keep them for a short trial, as S3-FIFO does | They would still be freed cold, and each space would need a queue. |
| Take any load of a recently written document for a regret | Clients' direct writes would look the same. |

**Second chances.** A document that was loaded within its run started with the clock's bit set, so one that is read once stayed for a lap and a half. It now gets the bit by a second read or a write. Those that had to be waited for keep it, since they cost far more to load again.

**No read set.** The store checks a wave's reads against the changes that its holder has not seen, and a holder on its leader's lane has seen all. So such a wave claims to have read everything, which is never wrong.
If the leader declines it, or has refused the last, the reads are named after all. The price would be a needless refusal when the feed lags. Two runs of 525,000 handled events each, with direct writes beside them, had none.

## Other workloads

These are the first build and one with the first five changes, which also had others' changes of that hour. Cells are a lane's µs, side by side, one pair each.

| Workload | Before | After |
|---|---|---|
| `hot`, 5,000 a second | 66 | 63 |
| `counter --scale 0.1`, 5,000 | 265 | 252 |
| `projects --scale 0.1`, 500 | 1,002 | 950 |

`cold --scale 0.2` ran with all six changes, in three pairs, of which the last two had `--doc-scale 0.005`. Its burst's p99 was 6, 27 and 25 ms before, and 19, 13 and 14 after.
Lanes and scouts together took 1.06, 0.92 and 0.91 times their CPU meanwhile. An earlier pair, with 10 against 45 ms, is void: the machine ran out of memory, and a node of the newer build was killed. `packages` was not run.

## What failed

In a throw-away build, each lane drew a way to fetch its trails every 100 ms. One node took 5,000 events a second. Each cell is of about 300 windows, and good to 1 µs.

| A lane's µs for a handled event | Mean | Median |
|---|---|---|
| Into the first cache, as before | 74.6 | 68.5 |
| Into the second, which on Intel's cores should hold fewer fill buffers | 74.9 | 68.5 |
| So too all other values over 512 bytes | 74.2 | 68.0 |
| Not at all | 76.9 | 71.4 |

So the hint does not matter, and on this machine the fetching gains only 3 to 4%, where [the EPYC's](trails.md) gained a tenth. We did not try a build without any trails.

## Wrong guesses

- That look-ups by name were the cost. Hashing names and probing for them is about 2,500 of 44,000 instructions. Their time is the first touch of the entry, which a handle would have to make too. So the one table of spaces and programs was not built.
- That the gain lay in the path. The largest was in what the cache keeps, and no run of 15 s shows it.

## What stands in the way

With the first four changes, the executor still had 19% of a lane in a profile of one node, and no function of its own over 1.3%. Finding cells and programs is mostly first touches, for documents that a payload names and programs without a trail.
Following trails takes 3%, a third of it to reach the trail itself. Counting the copies of values takes 3% in all crates together. The rest is two jobs, a journal and a wave for each event, at 100 to 1,200 instructions a function, which only a second path for plain events would skip.
