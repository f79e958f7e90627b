# Why nodes went on growing

In the [full-size run](full-size.md) executors reached 2.0 GB with `--memory` 1 GiB, and [under overload](failover.md#memory) all nodes
still grew after their caches were full. There were two causes. **Executors kept room that they did not count, which is fixed.
In stores, glibc kept what RocksDB had freed, which is fixed too.** No leak was found. Stores still [rose in steps under faults](#under-faults), until they got [an allowance](#the-allowance).

## Method

A temporary allocator in front of mimalloc kept a stack for about every 64 KiB that was live. Every ten seconds it wrote them out, with
glibc's `mallinfo2` and the resident size. The caches' own counts came from `/metrics`. Runs were `tidewell-lab bench tidewell --scale 0.1`,
with five nodes on 4 cores of a machine that other work filled, so only bytes mean much. Sizes are in MiB. The overload runs were ended
before the benchmark's check of answers. The first run below and the comparison of speed passed it.

## Executors

With `--memory 128MiB` the cache's share is 64. At 4,000 events a second, before the fix:

| Seconds | Resident | Live | Of that, places for cells |
|---|---|---|---|
| 40 | 234 | 87 | 18 |
| 70 | 244 | 108 | 29 |
| 150 | 278 | 130 | 48 |
| 240 | 301 | 137 | 52 |

At 150 s the cache counted 64. A space's cells lay in vectors that never shrank, and an evicted cell stopped counting while its place stayed.
So each space kept the room of its busiest moment until its lease ended, and the benchmark makes other spaces popular every minute. The tables
of a space's loads, queued events, finished runs and outbox targets did the same. They were small here, but not in a test in which 16 spaces
in turn read 6,000 documents: executors with a budget of 1 held 18. They now hold 1.1.

| Option | Outcome |
|---|---|
| Count the empty places | Not built. One cell in use keeps all places below it, so they would crowd out the documents. |
| Move cells together | Not built. Jobs, edges and waves all hold cells by their places. |
| **Allocate each cell by itself** | An empty place costs 12 bytes, and counts. Eviction gives up those at the end. Side by side at 1,500 events a second, handlers took 188–195 µs an event against 184–193. |
| Only that, without shrinking the tables | The test's executors still held 11. |
| Shrink the tables when eviction comes by | Not enough by itself: room that does not count never starts an eviction. |
| **Also count their room, and shrink them on the space's timer** | A hash map's capacity depends on its seed, which would break the simulator's replays, so the queue beside it stands in. |

Derived values' nodes now count too. Afterwards, with 1 GiB, a cache that counted 511 had about 510 live. mimalloc's size classes add 11% to that.

## Under overload, after the fix

`--memory 128MiB --doc-scale 0.05 --rate 20000`, of which 41% completed and the rest got 429. Each node had up to 3,200 connections.

| Seconds | 60 | 120 | 180 | 240 | 300 | 360 | 420 |
|---|---|---|---|---|---|---|---|
| An executor, resident | 319 | 322 | 322 | 322 | 322 | 324 | 324 |
| A store, resident | 470 | 461 | 489 | 499 | 505 | 506 | 528 |
| Its glibc, in use | 52 | 52 | 51 | 52 | 53 | 52 | 52 |
| Its glibc, free and kept | 36 | 59 | 67 | 83 | 87 | 89 | 95 |

A store's live bytes in mimalloc moved between 130 and 210 with the number of write buffers and connections, at about 22 KiB each. mimalloc had 310 to 360
resident for them, about what it had in the first half minute. It gives memory back only in whole huge pages, which [stay on](cold-start.md) for speed.

The longest run was `counter --scale 0.1 --memory 128MiB --rate 50000`. The generator sent about half of that, and 44% of it got 429. There a store
did level off, after eight to ten minutes. Another, which had one arena, rose unevenly from 381 to 447, mostly in mimalloc.

| Minutes | 1 | 3 | 5 | 7 | 8 | 10 | 11 | 13 |
|---|---|---|---|---|---|---|---|---|
| An executor, resident | 227 | 227 | 232 | 230 | 230 | 230 | 230 | 230 |
| A store, resident | 407 | 425 | 429 | 454 | 480 | 489 | 491 | 487 |
| Its glibc, free and kept | 25 | 42 | 62 | 73 | 82 | 88 | 88 | 85 |

## Stores

RocksDB keeps to its budget. But glibc has an arena for each thread, a cached block lies in the arena of the thread that read it, and an arena
seldom shrinks. So a store tends to the sum of its threads' peaks. One run tried a remedy on each of two stores, with 1 GiB,
`--doc-scale 0.2 --rate 16000`, of which 70% completed. The block cache of 384 was full after 90 s.

| Resident outside mimalloc's huge pages, at | 120 s | 210 s | 330 s | Price |
|---|---|---|---|---|
| Unchanged | 445 | 496 | 540 | |
| `malloc_trim` every 10 s | 408 | 418 | 417 | Up to 63 ms for a call, which locks one arena after another. |
| One arena | 405 | 414 | 421 | The store's thread may wait for a lock that compaction holds at a low priority. Not measured. |
| jemalloc for the whole process | | | | Not built. It would also have replaced the allocator that all else was tuned with. |

Both remedies work, and either could lengthen the slowest commits, which a full machine could not show. The most that glibc
kept was 95 beside a cache of 48, and 148 beside one of 384, which was still rising.

**mimalloc now replaces `malloc` and `new` too**, which needs no lock and no timer. That happens when the binary is linked, so it should not matter how RocksDB
was compiled; we ran it only with a library that had been built beforehand. Its effect on speed was not measured. These are anonymous resident sizes, so without the binary:

| 1 GiB, `--doc-scale 0.2 --rate 12000`, at | 127 s | 227 s | 328 s | 448 s | 548 s | 688 s |
|---|---|---|---|---|---|---|
| The three stores | 903, 913, 939 | 1,031, 1,022, 1,066 | 986, 1,030, 1,078 | 1,024, 1,061, 1,137 | 986, 1,060, 1,149 | 1,033, 1,067, 1,148 |
| The larger executor | 383 | 580 | 644 | 759 | 761 | 763 |

| 128 MiB, `--doc-scale 0.02 --rate 16000`, at | 60 s | 120 s | 180 s | 240 s | 301 s | 381 s |
|---|---|---|---|---|---|---|
| The largest store | 322 | 343 | 372 | 376 | 374 | 374 |
| The larger executor | 212 | 240 | 244 | 245 | 245 | 257 |

The first run's refusals were not counted. The second was meant to last 13 minutes, but its generator gave up after six, as in the run before it, on a machine with a load average
of up to 100. It had been out of connections for about two minutes, which is how long it repeats a request. We did not see its error. In the earlier run, whose
generator then repeated the refused requests for another six minutes, the stores stayed between 377 and 409.

We had also suspected RocksDB's indexes and filters, but they are charged to its block cache already.

## Under faults

`chaos --memory 64MiB`, with only the faults that restart no node. These are the highest peaks of any store in each sixth of a run:

| Beside the recorded clients | Minutes | Allocator | Peaks |
|---|---|---|---|
| Nothing | 42 | mimalloc alone | 218, 247, 251, 261, 270, 267 |
| 500 events a second and 600 watchers | 42 | With glibc, [at an earlier commit](checker.md#the-hour-again) | 517, 512, 519, 516, 532, 582 |
| The same | 21 | mimalloc alone | 332, 343, 398, 444, 453, 500 |

**In the last row two of three stores had not levelled off.** The largest rose by about 50 between two samples twice, and stayed there, with minutes of little change between.
We take that for the peaks of single faults, during which queues and connections fill, and whose pages are not given back.
The first 8.5 minutes of that seed, run again with `MIMALLOC_ALLOW_THP=0`, support this. The first step came at the same sample, from 213 to 287, and five samples
later the store was back at 224. With huge pages it had gone from 330 to 380 and stayed. So huge pages seem to keep each peak, and cost about 115 MiB before it too.
That run was too short to show a level, and ended on its peak. Huge pages [stay on](cold-start.md) for speed.

## The allowance

An [hour of faults](checker.md#the-runs) had ended with two stores' memory and two logs judged as still growing. Its command was run again, with each node's
resident size, huge pages, open files and log read once a second. The machine was shared and busy. `--memory` is 256 MiB, and sizes are in MiB.

No leak showed. A store lives for about 40 s between kills, and its peak is the sum of four things that seldom come together. So a new record was always to be had.

| Cause | Seen as |
|---|---|
| Caches and buffers that are still filling | About 250 after 15 s, and 350 after a minute. |
| An outage's connections | The generator opens up to 3,200 to each node. One outage took a store from 358 to 453, which is 40 KiB for each with its request. |
| Huge pages keep that | Two minutes later the connections had closed, and the store was at 497. With the same faults and pieces of 64 KiB given back, it was at 385. |
| The replay at a start | All entries since the last flush are read into memory: up to 256, whatever `--memory` was. Stores had about 400 within 30 s of a start. |

| Option | Outcome |
|---|---|
| No huge pages | 70 to 100 less at all times, but peaks as uneven, and [slower](cold-start.md). |
| Always give back small pieces (`MIMALLOC_ALLOW_THP=1`) | Without restarts, peaks of 411 to 447 in ten minutes, against 482 to 511. It splits a busy node's huge pages too. |
| Give back when the node is calm | Reasoned about. It lowers the level between peaks, and not the peaks. |
| Free the buffers of idle connections | Reasoned about. It would help after an outage, and not during it. |
| Give back small pieces beyond 1.5 times `--memory` | Held stores at 384, until an outage took them to 415. Executors never got there, and peaked between 200 and 291. |
| **That, and free the spare write buffers and idle machines. A calm executor's allowance leaves out its share for paused runs** | Below. |

Beyond the allowance the process also turns its huge pages off, or the kernel would fill the gaps again. A node with 1 GiB under full load has had up to about 1,200, so
it should not get there. The cost to a node that stays beyond its allowance was not measured. A store now also flushes after a quarter of `--memory`.

**The log** was not levelling off because its folder keeps its largest size, up to 768. raft-engine frees nothing below 512 and then keeps the freed files for
reuse, and we asked it only after a cut. So the folder went past 512 by whatever a flush held, and by another flush whenever a copy needed the log. After a kill, the files that were waiting counted
as log again. It had 866 after nine minutes. Now a purge also runs as the log passes 512, and at a start. A lower threshold was reasoned about: it would reuse fewer
files at full load. With 1 GiB, two flushes can be 512 by themselves, so there the folder can still be larger.

These are the highest peaks in each sixth of a run with all faults, as `chaos` samples them between faults. Its rule was not changed. No promise was broken,
and every answer of the benchmark was right. It judged all logs as level, and all memory in the first run. **In the second it judged one store as still growing.**

| Seed, minutes | A store's memory | An executor's | A store's log |
|---|---|---|---|
| 2869509600, 40 | 379, 380, 389, 375, 382, 381 | 238, 194, 227, 238, 208, 212 | 546, 547, 546, 557, 551, 546 |
| 3882594686, 30, at 00e813a | 379, 380, 384, 382, 380, **421** | 234, 264, 174, 178, 218, 212 | 512, 556, 556, 555, 546, 546 |

Another run of the first build was stopped after 18 minutes, for room on the disk, with peaks of 392 and 238.

**The allowance does not bound memory that is in use, so one short peak can still fail the rule.** The 421 is the only reading above 400 of that run, of one a second for each store. The store had just
come out of a pause and a cut, rose from 340 within a second, and was killed in the next. We guess at the messages that had waited for it, since an inbox may hold 128 whatever
`--memory` is, but did not trace it. In the first run a store was above 400 for 11 s between two of the rule's samples, and reached 445: after an outage of 38 s it had all its connections
and full write buffers at once. That memory was in use. And an executor reaches its allowance only in a long outage, so if its first comes in the last third, that is a new peak.
No run was made with 1 GiB.

## The peaks behind the manual's margin

Stores and executors were separate processes, on shared AMD EPYC vCPUs. Lightly loaded, a store had about 150 MiB resident and an executor 80.
The first two rows leave out the binary's 30–70 MiB, and were measured without the allowance.

| `--memory` | Load | Minutes | A store | An executor | Level |
|---|---|---|---|---|---|
| 1 GiB | `bench tidewell --scale 0.1 --doc-scale 0.2 --rate 12000` on 4 cores | 11 | 1,164 MiB | 763 MiB, with almost no paused runs | After 8 minutes, or 10 for one executor |
| 128 MiB | The same with `--doc-scale 0.02 --rate 16000`, half or more refused, and 3,200 connections to each node | 6 | 376 MiB | 257 MiB | After 3 minutes |
| 256 MiB | `chaos` with all faults, beside `bench tidewell --scale 0.01 --doc-scale 0.05 --rate 500` | 40 and 30 | Under 400 MiB, except once in each run: 445 and 423 | 264 MiB | At the allowance, but `chaos` took the 423 for growth |

These are of nodes with both roles and 32 lanes, from short runs. Only the last had an optimized build, on 12 cores.

| `--memory` | Load | Highest peak | The manual allows, without connections |
|---|---|---|---|
| 128 MiB | `bench tidewell --scale 0.05 --doc-scale 0.2 --rate 4000`, for 100 s | 364 MiB | 792 MiB |
| 1 GiB | `bench tidewell --doc-scale 0.01 --rate 2500 --fault loads`, for 36 s, with 8,000 requests waiting at one node | 1,495 MiB | 2,136 MiB |
| 1 GiB | `bench cold --others 2 --doc-scale 0.02 --rate 500` | 872 MiB | 2,136 MiB |
| 1 GiB | `bench tidewell --doc-scale 0.05 --rate 20000,25000,30000,35000`, in overload, with 16,000 connections to three nodes | 1,550 MiB | 2,136 MiB |

## Paused runs' stacks

A machine's native stack keeps the pages of its deepest call, and was not counted. With a budget of 128, runs that had been 1,500 calls deep held 394 while paused, and
machines that had parsed 1,400 brackets held 166 while idle. The first is now 96, and such machines are dropped.

The depth at a pause says nothing, since the call may have returned. Our first guess was that the marks of the guest's own stack would show a deep run. But
the JSON parser writes nothing there. So `mincore` is asked, after runs of 100 µs or more.

## Not explained

The full-size run was not repeated, so it is not shown that the cells were all of the executors' 2.0 GB. Idle sandbox machines may take three eighths
of `--memory` after a backlog, and took almost nothing in these runs. A leader's count of a space's partners in effects leaves out the empty part of two
tables, at most 10 KiB a space. That was left.

## Every budget and bound

`--memory` (1 GiB by default) is divided among the caches. A node with `--role both` gives half to each role.

| Role | Its part goes to |
|---|---|
| Store | Three quarters for the state engine's cache and write buffers; a quarter for the rows of the shards that it leads, of which [filters of keys](keys-by-age.md#which-keys-need-no-look) may take half |
| Executor | Half for documents and queued events; an eighth for compiled programs; a sixteenth for noting where in memory each program's data lies; the rest, up to 2.5 GiB, for paused runs, at 640 KiB each and what their memory and stacks have grown by |

The excess is the binary, the connections, and what a node keeps for speed after a peak: huge pages, spare write buffers and idle sandbox instances.
It keeps those only within its **allowance**. Beyond that it frees them, and does without huge pages until it is a sixth below, which
[costs speed](cold-start.md). What is in use is never freed for this, so a node with a small `--memory` can stay above.

| Node | Allowance, as a multiple of `--memory` |
|---|---|
| Any, while it is busy; a `store` always | 1.5 |
| `both`, once it has used under an eighth of its cores for about half a minute | 1.22 |
| `executor`, likewise | 0.94 |

These come on top when they are in use, and each has a bound of its own:

| What | Bound | Beyond it |
|---|---|---|
| Events, runs, derived values, results and builds under way | [One budget](one-budget.md) of 192 MiB and a sixteenth of `--memory` | They wait in line. |
| Threads' inboxes | Together a quarter of `--memory`, or 128 MiB if that is more. One takes 128 MiB at most, and 2 MiB in any case. | The link that the messages came by is reset, and they are sent again. |
| Messages to other nodes | 32 MiB for each, 256 MiB for all | The same |
| Entries, feeds, waves, loads and deliveries for other nodes | As in the next row | They are left out, and sent again. |
| Clients' calls, answers and pushes for other nodes | 32 MiB for each node and 256 MiB for all, and one message on top. Those up to 8 KiB may fill 96 MiB for each. | The client gets 429, or its watch reads again. |
| Large waves and deliveries that wait for a lane | 32 MiB, and 2 s | They are refused, and sent again. |
| Reads that wait for a store's readers | 32,768, and for one space and node half of what the others leave | They are dropped, and sent again. |
| Writes that a shard has yet to commit | 8 MiB, and [a part of the budget](budget-outside-the-executor.md#writes) for all shards | Posts, writes and large waves wait. |
| Runs that grow past 2 MiB | One at a time on each lane, and [so many on a node](budget-outside-the-executor.md#runs-that-grow) | The others wait in line. |
| Replies to an executor's loads | On each lane, the nth under way may bring an nth of 8 MiB, or of a sixteenth of the cache's share if that is more, within 64 KiB and 2 MiB. One document comes on top. From version 5, that may double a small bound only in 16 replies at once. | The rest is asked for again. |
| Programs' requests that are due | [A window](a-requests-state.md#windows) for each host and limit, and about 65,536 for a space | They wait on the disk. |
| Answers to programs' requests | 32 KiB and one read for each attempt, and 256 larger ones | They wait at their servers. |
| What an executor's unfinished runs have read | On each lane, 16 MiB beyond a quarter over the cache's share. Then one run may read up to its limit. Each other may read 2 MiB, or the nth in line an nth of 32 MiB if that is less. Runs that have waited for loads for under half a second have a second line, in which one may read 16 MiB and the others share 8 MiB. Derived values have such lines of their own, and also share the turn of a run that waits for them. | Runs that need more let go of their reads, and start again in turn. Watched queries run once a second. |
| Replies to loads | 4,096 loads in flight on a lane and 8 more for each space, with up to 3 MiB in a reply. Their size is not known before they arrive. | Beyond the bound above, a space whose replies wait for earlier commits sends no more loads. |
| What an executor keeps for watched queries | A quarter of its part of `--memory`. A space may have four fifths of what the others leave. Each takes about 1 KB, its result, 100 bytes for each id that it read and 400 for each range. While a quarter is free, those that run on other threads also keep what they have listed. | From half of it on, results are not kept, so another watcher costs a run. Then new watches get 429, and from a quarter more, those that run again. |
| Checked tokens; compiled sources | 32 MiB; 48 MiB | The least used go. |
| Bodies, connections and [watches](../docs/live.md) | See [the limits](../docs/limits.md#one-nodes-http-port) | |

While a lane's cache is a quarter over its share, each space has at most 16 handlers under way. A run that waits for a load which has failed, or that gets
nowhere for 1 s, is then not counted among them. If it has read over 1 KiB, it lets go of that and starts again when its wait ends. It is given twice as long the next time.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits**

A request over a limit of size or count gets 413 or 400, which names the limit, and changes nothing. Where waiting helps it gets 429, which leaves the outcome open: [repeat it under its key](../docs/http-api.md#errors-and-retries). Sizes count JSON without white space. [Watches](../docs/live.md#limits) have further limits.

**Limits: values and requests**

| What | Limit |
|---|---|
| A space's programs together | 20,000 indexes, and 1,500,000 entries of `on`, `derive` and all other kinds beyond each program's first 16. 256 MiB of `config` and `acceptFrom`, beyond each one's first KiB. |
| One `upgrade` | Adds, changes or removes 32,000 schedules in all |
| A listing's snapshot | Two minutes unread, an hour in all, and a space's newest four. A store keeps 32, or fewer under heavy writes. Those read to their end make room first. |
| Logs | The last 1,000 lines of each space, each cut at 8 KiB. Each program also keeps the last 100 of its own that another, confined one has pushed out. |

**Limits: memory**

`--memory`, 1 GiB by default, sizes a node's caches, and is no limit on the process. **A busy node [needs more](../docs/operations.md#sizing)**, and 40 KiB for a connection whose request waits. Large bodies, watches, [traces](../docs/traces.md) and queues between nodes come on top while they are in use, each [within a bound](memory.md#every-budget-and-bound).

A node of both roles gives each half. An executor has an eighth of its part for compiled programs, which take about six times their source's size, and at least 10 KB, plus what their top levels keep. Those that take over a sixteenth of that room share as much again, and one that does not fit there is evaluated for each run. Compiling 200 KB again takes tens of milliseconds, so add `--code-memory` for many large programs: 5,000 different sources of 200 KB need `6GiB`.

A quarter of an executor's part bounds its watched queries. By default that is about 50,000 that read a dozen documents each, or 40,000 of one space. Further ones get 429.

**Limits: one node's HTTP port**

| What | Limit | Beyond it |
|---|---|---|
| Bodies over 8 KiB in flight | 128 MiB, and 32 MiB for one space. All webhooks together have 32 MiB, and one space's at most three quarters of what the others leave. | 429 |
| WebSockets' waiting requests, at 2 KiB each and their heads, their smaller bodies and their refusals; 128 bytes for each id of any request with over 16 | 32 KiB for each connection, and on top 512 MiB, 128 MiB for one space | 429 |
| One space's answers that wait to pass from a store to this node | 8 MiB, and four reads on top | Its reads wait, and get 503 after 5 s. |
| All spaces' such answers, and requests that wait to pass to that node | 32 MiB | Those over 8 KiB get 429. |
