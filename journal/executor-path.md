# What the executor spends on an event

## The problem

Lanes took 190 µs of a client's event in `tidewell`, of which an earlier account left [107 to the scheduler and the rules](event-roofline.md). The executor's own part proved to be about a fifth of a lane.
**It now runs 23% fewer instructions, and touches a third fewer cold cache lines. Visits in groups save another 4% of the whole lane. That is still four times its roofline.**

## Method

`crates/executor/benches/events.rs` drives one executor with the workload's mix on 750 spaces, which is one lane's share. Its leader and programs are stand-ins, and each run does exactly the same.
A client's event is 1.4 handlers, 1.2 derived values and 1.4 waves, with 4.1 reads and 2.3 writes.

Instructions and misses are callgrind's, with a last cache of 1 MiB, in a build without link-time optimisation. Callgrind ignores prefetches, so a miss is a line that a trail must fetch.
The counts include the stand-ins, and the system's allocator in place of ours. Look-ups are counted from the code.

## The roofline, and each change by itself

| For a client's event | Instructions | Cold lines | Allocations | Their bytes | Hashed look-ups |
|---|---|---|---|---|---|
| Before | 69,500 | 200 | 51 | 8,000 | 34 |
| Rare state apart, lent buffers, tables by place | 65,000 | 133 | 51 | 8,000 | 28 |
| And no needless names, hashes or vectors | 53,400 | 133 | 33 | 6,500 | 17 |
| Roofline, by estimate | 13,000 | 45 | 12 | 1,500 | 9 |

The roofline has one look-up for the space, the program, and each read and write. It has six lines for a space, four for a program and four for a cell.
It allocates only the event, its feeds, the values that programs make, and new documents' cells.

| Change | What it replaced |
|---|---|
| What only watches, reads, contention, loads, listings or builds need is boxed, and absent until used (`rare.rs`). | All of it lay in the space, which each visit fetched whole and each step looked through. |
| One set of queues goes from space to space (`buffers.rs`). | Each space kept about ten empty ones, all cold and all noted in its trail. |
| The id of a job or a space names its place (`table.rs`). | A tree of jobs, searched dozens of times a run, and a second hash table and a tree for spaces. |
| A node keeps its two names, and a cell its hash. | A derived value's id was split and checked five times a run, which was 5% of all instructions. |
| A run's writes disturb readers by their cells. | Their ids were copied, sorted and looked up again. |
| Reads, writes and footprints are inline while they are few. A run shares its program's record. | Six vectors, and copies of the config and the bounds. |

## Visits in groups

Callgrind also showed a miss of the first instruction cache for every 15 instructions. An event runs through far more code than that cache holds, and through most of it once. So the code, too, is fetched for each event.

A lane now accepts the posts of eight spaces, then makes all their runs, and then cuts all their waves. A handler and its derived value stay together, since they use the same snapshot.
It is the same path as before: a stint just ends where it would cut a wave. The edits stay open, so no event gets a queue row by it.

In a throw-away build each lane drew one of these settings every 100 ms, and logged its CPU time. Three nodes had two cores each, at 15,000 events a second, with all 9,000 spaces. Each cell is of about 500 windows, and good to 1.4 µs.

| Spaces together | Waves put off | A lane's µs for a handled event |
|---|---|---|
| 1 | No | 124.2 |
| 8 | No | 121.9 |
| 3 | Yes | 121.7 |
| **8** | **Yes** | **119.7** |
| 24 | Yes | 119.1 |

Eight keeps admission's look at the round's length frequent. All rows took a trail as still fetched after 56 others, where it was 12. The executor's benchmark alone gains nothing by groups, and takes 2,000 instructions more.

## What is left

In that cluster's profile, the executor's named functions were 11% of a lane, and with their share of collections, trails and the allocator about 17%. The sandbox was 28%. None of the executor's functions is above 0.6%.

| Term | Instructions | Why it stays |
|---|---|---|
| Trails | 5,700 | They buy the cold lines for a tenth of their price. |
| The allocator and copying | 6,500 | Ours takes less than the system's. A job is a record of several hundred bytes, made for each run. |
| The stand-ins | About 3,000 | They are not the executor's. |
| Usage | About 1,700 | Each run's counts are kept until their commit is known, and sorted by program. |
| The wave's own copies of outcomes, writes and reads | About 4,000 | It may be refused, or go to another node. Its wrappers between executor and leader are under 1% of a lane. |
| Steps that ask whether anything unusual is so | The rest, by estimate 20,000 | Limits, shields, long runs, quotas and closings are each a few instructions, at every run. Only a second path for usual events would skip them, and there is to be one path. |

## A cold space

One node with one copy held 1,500 spaces of 33 counters, all of one source. After a restart each space got one event, and then another. The first cost 739 and 727 µs of all threads, and the second 209 and 230.
**So a cold space cost 0.5 ms extra, against a target of 1.** Readers took half of that, and the lane most of the rest. This store was small, and had few files: [a larger one costs more](cold-spaces.md).
The executor's part is 260,000 instructions. A fifth of those moved programs' records within a tree, so the opening now keeps them by pointer. That change was not timed.

## The burst of `cold`

**It misses its 1.5 s.** On nodes of three cores, beside 200 events a second, it drained in 2.5 s before these changes. With them, others' and a profile-guided build it took 2.3 s. Each is one run, on a busy machine.
The space's one lane is busy throughout. The table is of the first run.

| On that lane | Share | s |
|---|---|---|
| The sandbox, which parses 350,000 documents | 41% | 1.0 |
| The executor, collections, copying and the allocator | 43% | 1.1 |
| Loads within runs, and the store's rules | 13% | 0.3 |
| The kernel | 3% | 0.1 |

Two changes were reckoned from those figures, and not built. Sending every load to the readers saves about 105 µs a program, and costs 90 in further starts and bookkeeping.
Making every load on the lane costs 140, and saves about as much. To reach the target, one space's handlers would have to run on several threads.

## Other workloads

The builds before and after ran in turn on three shared cores, so the second also has others' changes of that hour. Cells are a lane's µs for an event, one figure for each pair of runs.

| Workload | Before | After |
|---|---|---|
| `hot`, 5,000 a second | 48, 38 | 46, 36 |
| `counter --scale 0.05`, 4,000 | 145, 114 | 145, 103 |
| `projects --scale 0.05`, 500 | 1,144 | 893 |

In the first pairs the newer build had the worse p99, up to 255 ms against 20, and in the second the better. Four of `shapes` took from 0.6 to 1.2 times the CPU time, in one run. The others were not run to their end.

## Wrong guesses

- That the executor was half of those 107 µs. It was about a third.
- That fewer allocations would be the gain. With spares, each costs little, and the names and cold lines mattered more.
