# The service on separate machines

## The questions

On one machine, twelve cores hold 25,000 events a second with 60,000 watchers for two minutes, at a p99 of 29 ms. Loopback charges nothing for
round trips and little for packets, all nodes share one page cache, and 32 cores cannot carry four times that load. So these were left, and were
written down before any machine was started.

| Question | Smallest set-up that answers it |
|---|---|
| 1. Do 40 million documents, 25,000 events a second and 60,000 watchers stay within the limits for ten minutes? What does the loss of a machine cost then? | Six servers of four cores, and a client |
| 2. What do three such machines hold for ten minutes, beside 0.3.0? Do they keep every promise through real losses of power? | Three servers, and a client |
| 3. Do sixteen hold 100,000 a second? | Sixteen servers, and clients |
| 4. Do a hundred of one core hold 150 a second each, keep every promise through faults, and recover from an overload? | A hundred. A thousand only if they do the last two. |
| 5. Asked after the first three: the slow seconds came with changes of leader and of leases. Which of the rules that cause those help, and which harm? Nodes on one host all report the same busy share, so it cannot tell. | Six servers, with a twentieth of the documents |

Once the first had missed, it gained a part, for the sake of the advice on sizing: do the same six hold 10,000 or 15,000?

## The answers

Single runs of `b5438b06` unless said otherwise, on the machines that [the manual](../docs/fleet.md) describes. The four clusters ran side by side. That build still gave
[each busy lane a core](a-core-for-each-lane.md), which was taken out afterwards; the release itself did not run on separate machines. Times are in ms.
**Every answer was right, no promise was broken, and no node panicked. No target for speed was met.**

| Servers | Offered | Completed | Missed | p50, p90 | In the measured time: new leaders | "This node lags" | Copies fetched |
|---|---|---|---|---|---|---|---|
| 3, ten minutes | 16,000 | 15,991 | 0 | 20, 30 | 13 | 0 | 0 |
| 3, ten minutes, HTTP | 12,000 | 12,001 | 0 | 18, 29 | 16 | 0 | 0 |
| 6, ten minutes | 25,000 | 22,974 | 8.1% | 34, 351 | 49 | 14 | 34 |
| 16, two minutes | 60,000 | 59,770 | 0.3% | 26, 53 | 55 | 5 | 39 |
| 16, two minutes | 100,000 | 93,661 | 6.4% | 45, 607 | 42 | 17 | 24 |
| 100, two minutes | 5,000 | 4,993 | 0.01% | 9 | 218 | 26 | 117 |
| 100, two minutes | 10,000 | 9,825 | 1.7% | 14 | 718 | 128 | 72 |
| 100, two minutes | 15,000 | 13,579 | 9.7% | 26 | 1,898 | 357 | 7 |

The one cluster that held its limits is the one in which copies have nowhere to move. Sixteen failed at 3,750 a second each, where three held 5,333. No run separates the moves from the size.

Percent of one core, as the mean of a cluster's servers, of 400:

| | Lanes | Compaction | Raft and log | State | Sockets | Reads | Watchers | Sending and taking copies | Whole machine |
|---|---|---|---|---|---|---|---|---|---|
| 3 at 16,000 | 100 | 29 | 34 | 9 | 21 | 1 | | | 241 |
| 6 at 25,000 | 82 | 49 | 29 | 10 | 21 | 9 | 12 | 8 | 311 |
| 16 at 100,000 | 120 | 32 | 33 | 13 | 27 | 2 | | 2 | 327 |

The rest of the machine, half a core to a whole one, is the tunnel, the kernel's workers and what the host took.

### 1. The whole service: no

Loading took 347 s, and left the six with 6 to 13 copies and 1 to 6 leaderships each. The run began at once, with two minutes of warm-up, and the planner never caught up:
at every look, several of about 21 shards were changing. Watchers' updates had a p99 of 716 and a longest wait of 4,215.

**The disks were too small for a fair answer.** Of 24 GB, 5 to 14 were free, and a store held back as much as 9 or 10 for compactions. So five of the six were nearly full at some time, and fetches of copies stopped for lack of room.
The 101 seconds in or next to such a spell had 68% of the refusals. But disks are not the whole cause: in the other 500 seconds, 3% were refused, the median second's p99 was 142, and none was under 50.

The same cluster then ran lower rates for two minutes each, with the watchers. Nothing missed, and neither rate was within the limits. Shards were still moving, 25 minutes after the loading.

| Offered | Commit p50, p99, p99.9, longest | Effect p99 | Update p99 |
|---|---|---|---|
| 10,000 | 21, 70, 141, 412 | 130 | 92 |
| 15,000 | 20, 78, 221, 799 | 147 | 88 |

**The loss of a machine** came 23 s into 90 at 15,000. It had 13 copies and led 4 of 22 shards. The target's condition did not hold: eight shards were changing, and each second's p99 was already 62 to 436.
The longest wait, repeats included, was 6.9 s, and 6.7 s for a watcher. 2,920 posts were cut off, and 21,453 were refused between the 5th and the 29th second, as overload: no disk was nearly full then.
That is 2.3% from 5 s on, so the p99 is a miss. Three minutes after the loss, and two after the load had ended, four groups still lacked a copy. We did not wait for them.

### 2. Three machines: 16,000 shared and 12,000 over HTTP

Both are just within the limits, at a p99 of 48 and 49, with the machines 60 to 65% busy. No higher rate was tried with this build. Earlier, on three other machines, with the shared client:

| Build | Offered | Length | Result |
|---|---|---|---|
| `68beef8f` | 15,000; 20,000 | 20 s | p50 17 and p99 36; 25 and 56 |
| `68beef8f` | 18,000 | Ten minutes | p50 30, and 3.4% missed |
| A trial without [needless moves](health.md) | 18,000 | Ten minutes | p50 24, p99 68, p99.9 213, longest 458, effects' p99 121; none missed |
| 0.3.0, `a2ee685b` | 14,000 | Ten minutes | p50 33, p99 7,103, and 0.9% missed. The generator was marked as a bottleneck. |

**Losses of power broke no promise.** The trial build ran for four minutes under `chaos --url`, beside 2,000 checked events a second. One server lost power, then two, all three, one, and all three, each time
dropping what had not been synced. The check covered 24,136 accepted posts and 94,850 runs. With one server gone, the longest waits were 1.1 and 1.4 s. Otherwise commits resumed 3 to 5 s after the nodes were started again.

### 3. Sixteen at 100,000: no

The four generators had four cores each. Two were marked as out of connections at 100,000, and their windows began up to 6 s apart. The cluster had had a minute at 50,000 and a minute's rest to spread its shards, and was still splitting them.

### 4. A hundred: promises yes, speed and recovery no

**This is worse than [before](fleet-runs.md#scaling).** `c3826dd` had a p99 of 30 at 50 a second and 98 at 100, and missed 0.03% at 150. Those were runs of 20 s on other machines, so the comparison is rough. `--space-rate 250` was not run now.

Ninety-nine nodes logged that they lag, and most such warnings gave away four shards or more at once, which only a starved node does. A node counts as starved if its lanes get under 30% of a core and its process under 40%.
Here the busiest process got 30%, since the tunnel, the generator and the host take their part. So a node that is slow for half a second gives away all that it leads, and its takers are slow in turn.
Near the end, 96 of 99 stores were wary. The rule that had just been mended for four cores is thus still wrong for one. That comes from the logs and the code: no build without it ran on these machines.
We would next judge starvation by how long threads wait for a core, and not by how little they run.

What did improve is the traffic: 6.1, 4.0 and 3.2 socket writes for an event at the three rates. The busiest machine was at 1.25 to 1.29 times the mean, and the control group's at 1.03 to 1.12.

**The faults** came on the same cluster, three minutes after those rates, with `--trial-rate 3`. The 90 histories covered 59,273 accepted posts and 234,933 runs. Of 1,248,137 measured events, 6,471 missed, and the p99 was 2,064.
Leaders changed 1,654 times in those 250 s, and the report joined everything into two incidents. So the manual's waits are the longest in the timeline between one fault and the next, and include what the handovers cost.
The new controller led about 2 s after the old one's machine was destroyed, and had heard from all nodes 3 s later.

**The overload** came last, on 99 machines: 40 s at each of 50, 300 and 50 a second, with 30 s between the measured times.

| Offered to each | Completed in all | Missed | p50, p99 | New leaders |
|---|---|---|---|---|
| 50 | 5,018 | 0 | 9, 38: within the limits | 63 |
| 300 | 11,784 | 61% | | 886 |
| 50 | 4,825 | 2.6% | 10 | 134 |

That is twice the target, but six times what they hold, and the last stage is no clean measure: a generator repeats its refused posts once their stage has ended. That went on for 210 s, and then all checks ended with every copy in place.
So the hang of [the earlier thousand](thousand-machines.md) did not appear at this size. A thousand were not run: the hundred had not met the condition, and time was short.

### 5. The rules that move work

See [a node that lacks CPU](health.md).

## The first attempt

At `68beef8f`, with every answer right:

| Servers | Offered | Completed | Missed | |
|---|---|---|---|---|
| 6, full size | 25,000 | 19,357 | 23% | Loaded in 536 s. Disks were nearly full at times, under a reserve of 4 GiB, and moves never ceased. |
| 16 | 60,000 | 59,584 | 0.7% | p50 25, p99 2,548 |
| 16 | 80,000 | 77,767 | 2.8% | |
| 16 | 100,000 | 91,167 | 8.8% | |

Healthy nodes judged themselves starved, gave all their shards away and stayed on probation, and leases left their leaders. `b5438b06` mends both on four cores.

## Wrong guesses and mistakes

- That those two mends would do for six and sixteen what they did for three. Misses fell, and the limits stayed far off.
- That a reserve of 1 GiB would make 24 GB enough. What a store holds back for compactions is many times that.
- A second run at full size was lost, because we restarted its data with a build of another unreleased row layout.

## Latencies of the runs on four cores

These are of `b5438b06`, in ms from post to commit.

| Machines | Documents | Minutes | Offered a second | Missed | p50 | p99 | p99.9 | Longest | Effect p99 | Within the limits |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 2 million | 10 | 16,000 | 0 | 20 | 48 | 135 | 357 | 90 | Yes |
| 3 | 2 million | 10 | 12,000, HTTP | 0 | 18 | 49 | 143 | 498 | 92 | Yes |
| 6 | 40 million | 2 | 10,000 | 0 | 21 | 70 | 141 | 412 | 130 | No |
| 6 | 40 million | 2 | 15,000 | 0 | 20 | 78 | 221 | 799 | 147 | No |
| 6 | 40 million | 10 | 25,000 | 8.1% | 34 | – | – | – | – | No |
| 16 | 8 million | 2 | 60,000 | 0.3% | 26 | 874 | – | – | 1,112 | No |
| 16 | 8 million | 2 | 100,000 | 6.4% | 45 | – | – | – | – | No |
