# Three machines

The aim was `tidewell` at 25,000 events a second on three virtual machines of four cores, within the limits. **It was missed.**
[The second release's figures](second-release-figures.md#three-machines) have what held. This entry says where the time goes and what was tried.

## Method

`scripts/machines`, with documents ×0.05 and the client on a fourth machine. The round trip was about 3 ms, and a sync took 1 to 3 ms.
The machines' network runs in a process on each of them, so packets and bytes cost their own cores. The hosts had other tenants,
and took 0 to 15% of a core from a machine. Each line below is a single run, with 15 to 20 s at each rate, so it flatters.

## The steps, each on top of the last

Cells are p50 and p99 to commit, in ms.

| | 500/s | 4,000/s | 8,000/s | 12,000/s | 16,000/s | 20,000/s | 25,000/s |
|---|---|---|---|---|---|---|---|
| The floor: a bare replicated log | 10, 19 | | | | | | 11, 28 |
| `37e8533`, HTTP | 22, 56 | 22, 75 | 54, 204 | | 12,550 completed | | |
| [One commit](one-commit.md), lanes, `--role both` and a first [tick](tick.md); HTTP | 14, 32 | 18, 45 | 23, 78 | 27, 62 | 73, 439 | | |
| Shared connections and the hint | 15, 34 | 15, 33 | 17, 42 | 24, 163 | 35, 241 | 29, 127 | 23,716 completed |
| A tick sized by spare time | 7, 19 | | 12, 29 | | 17, 238 | 26, 308 | |
| Small loads on the lane, LZ4, short slices, leases kept at home | | | | 13, 31 | | | |

The first three changes were built together, so their gains were not measured one by one. The last row is of a trial build, and its
first 30 s after a restart had a p99 of 284 ms.

## One thread or two

In turn on the same machines, once each, with the shared client. The second row's build is of an earlier commit.

| A space's leader and executor | 500/s | 8,000/s | 14,000/s |
|---|---|---|---|
| On one lane | 7.2, 17 | 12.4, 32 | 17.9, 44 |
| On two (`8f31867`) | 7.1, 14 | 13.9, 38 | 21.9, 62 |

A third run there, of the tick that is paced by the commit in flight (`6c9acff`), lost its connections while it loaded its data, and has no figures. The
cause was not looked for. [The tick](tick.md) has that option's figures from a trial build.

## Following the slowest requests

At 16,000 a second a Raft commit had a p99 of about 20 ms, and clients saw 240. Four guesses were wrong before the right one.

| Guess | Test | Found |
|---|---|---|
| TCP's timeout of 200 ms | The kernel's counters | 36 to 290 timeouts on a server, in 30 million segments |
| Leases shed to other nodes | Leases pinned at home | 783 had been shed from one node, but the tail stayed |
| The hottest space waits for loads or turns | A line of log for each late event | Most late events were that space's, but 200 were queued with no handler waiting for anything |
| Lanes block on the disk | Threads' states, sampled | Never seen; a lane read under 12 KB a second from disk |
| **Lanes wait for a core** | `/proc/PID/task/*/schedstat` | A lane ran for 20 to 46% of the time, and waited to run for 34 to 50%. The Raft thread ran for 25%, and waited for 47%. |

So a machine that is 80% busy is full. A lane that falls behind serves spaces with one event first, and the whole backlog lands on the
hottest space, which has a tenth of all events.

## Trials at 16,000 a second

The settings took turns every 3 s in one run, six or seven times each. Cells are medians, for each of the three nodes.

| | CPU of the machine, % | Raft commit, p50 in ms | |
|---|---|---|---|
| A period of 4 ms, and small loads on the lane | 292, 302, 322 | 7.6, 8.8, 8.3 | |
| LZ4 on envelopes, which left 46% of their bytes | 256, 290, 314 | 6.1, 6.3, 7.2 | Kept |
| Slices of 200 µs for the threads that a commit passes | 282, 281, 322 | 6.3, 6.7, 7.0 | Kept |
| `SCHED_IDLE` for compaction and write-back | 284, 285, 326 | 6.7, 7.5, 8.0 | Too little for the risk of starving them |
| Lanes pinned to cores | 286, 304, 312 | 6.8, 7.8, 8.4 | No gain |
| `SCHED_BATCH` for lanes | 278, 295, 298 | 6.6, 7.6, 7.8 | Within the noise |
| Five steps less nice | 274, 310, 324 | 7.1, 8.7, 8.2 | No gain, and it needs root |
| Longer turns for a space with a backlog | 275, 291, 337 | 7.7, 7.9, 8.9 | No gain |

In an earlier run, answering loads on the lane took the p50 from 15.3, 14.4 and 15.0 ms to 14.1, 13.9 and 12.9. Going without the thread that
touched spare pages was no worse, so it is deleted. A nap of 1 ms between a lane's rounds saved nothing. The allocator's prefetch was not measured again, and stays.

The worst seconds, of 1.2 to 1.4 s, followed the planner's moves of a leadership from a strained machine. With two shards to a node,
a move hands the next machine half as much again, and with cold caches. A machine must now stand out by a quarter of the mean strain,
if it has so few.

## The roofline, term by term

CPU for each client event, in µs, summed over the three machines at about 20,000 a second, before the last row of steps. The lanes'
time is shared out by a flat profile.

| Term | Roofline | Found | Why |
|---|---|---|---|
| Sandbox | 25 | 50 | 2.8 runs, each on a source and a document that the CPU's caches have lost. See [computing](computing.md). |
| Scheduler and rules | 20 | 80 | A flat profile, with a sixth of it in the allocator |
| Reads of the engine | 0 | 40 | On lanes, a filter in each file for every new key, and counters and marks for effects. On readers, half a load an event. |
| Client I/O, and TLS between nodes | 10 | 43 | |
| Replication: Raft, apply and the log | 10 | 48 | 2.7 KB an event against the roofline's 0.6, since documents are written whole |
| Three copies of state: write-back and compaction | 35 | 39 | |
| Switching threads on lanes, and touching spare pages | 0 | 38 | Each lane was switched out 1,200 times a second |
| **The nodes** | **100** | **338** | 428 at `37e8533`, on loopback |
| The machines' network and disks | 0 | 100 | |

Twelve cores give 480 µs an event at 25,000 a second. With the busiest machine at 80% and a quarter above the mean, about 310 may be used.

Not built: deltas for large documents, a tick's key look-ups in one batch, and followers that apply off the Raft thread.
