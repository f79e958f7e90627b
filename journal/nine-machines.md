# The whole service on nine machines

## The questions

One machine of 32 cores cannot answer these. Nine nodes of four cores and their generators do not fit on it, loopback charges little for packets,
all nodes share one page cache and one disk, and no node has its CPU taken by a host. Each was written down before its machines were started.

| Question | Smallest set-up that answers it |
|---|---|
| 1. With calm placement, do 40 million documents load without a change of leader? Do 25,000 events a second and 60,000 watchers then stay within the limits? Where does an event's CPU go, and what makes the slow seconds? What does one machine's silence cost? | Nine servers of four cores, and three generators |
| 2. With fewer packets, a cheaper event, relief for robbed machines and faster repairs, does the service hold the limits for 30 minutes, and then through a silence and its repair? | The same |
| 3. What do three machines hold with a twentieth of the documents, and do twelve hold four fifths of that each? | Twelve servers of four cores, first three of them alone, and four generators |
| 4. Once relief heeds only a lasting theft and effects gather for less, is the service calm, and within the limits? Only a model has tried that rule, and no host can be made to steal here. | The nine of the second run, and their generators |
| 5. At full size, where do the typical event and the slowest 1% spend their time, hop by hop? What is the least that these machines allow, by a bare log? How long are their hosts' stalls, and of one core or all? Which of the tick's settings shorten the tail there? | The same |
| 6. The slow events are those of the busiest lane, which waits for a core while others are idle. That is how a guest's kernel places threads among halted cores, and it does not show here. Does a priority or a core of its own help? Does the planner now outwait the hosts' spells? | The same, with five generators, since three were robbed too |
| 7. With a fresh profile, the new tick and relief that heeds refusals, where does the time go now? At the full rate, is a release in force in 9,000 spaces within 10 s, and does a feed keep up? Twelve cores of one machine are too busy at that rate to tell. | The same |
| 8. Why do shards change leaders while 40 million documents are loaded? That takes nine disks that stall apart, and more cores than one machine has free. | The same |
| 9. Does the release hold the service for 30 minutes, and through a silence? Does it on six? | Nine servers and three generators, and six and three |
| 10. What do three, six and twelve machines hold for five minutes, for the sizing guide? What do three hold over HTTP? Does a feed's consumer now catch up? | Three and two, the six above, and twelve and four, of which nine then serve the feed |

## 1. With calm placement

`1b8253b4`, on AMD EPYC virtual machines 2 ms apart, with `--memory 8GiB`, `--disk-reserve 1GiB` and 24 GB of disk. The network is a tunnel that runs on the machines' own cores.
Three generators each had a third of the spaces, and 20,000 watchers on 1,000 connections. It is one run. Times are in ms, and a cell gives the three generators' range. Every answer was right.

**Loading** took 175 s and left 8 GB on each disk. No copy was demoted, and no leader failed. But 15 shards were handed over because queues waited, mostly from a machine with 39% of its CPU taken,
and six of those from one taker to the next. The target is none. The first six seconds of events after it had 102 refusals at only 3,000 a second.

| Three minutes at 25,000 a second | Commit p50 | p99 | p99.9 | Longest | Effect p99 | Update p99 | Missed |
|---|---|---|---|---|---|---|---|
| No fault | 12 to 13 | 58 to 71 | 153 to 204 | 445 | 93 to 109 | 59 to 72 | 0 |
| One machine falls silent 40 s in | 16 to 18 | 59 to 62 | 520 to 687 | 2,746, repeats included | 100 to 107 | 62 to 66 | 1,586 cut off, none refused |

At `a35585d0` the same service refused 220 events a second, changed leaders 99 times in six minutes, and lost a shard when a machine fell silent. Now nothing moved in the first three minutes. It is still outside the limits.

**The slow seconds belong to whichever machine is being robbed.** The median second's p99 was 41. Of 49 seconds over 60, all but eight had one machine with 11 to 45% of its CPU taken by the host,
first one machine for 50 s and then another for 20. Its lanes then waited for a core 1.3 to 2 times as long as they ran. Compaction was in under half of them, and never above a third of a core.
The rule `waiting` did not act in either spell, although that machine led twelve shards and its teammate four.

| µs of a machine for an event | Running | Waiting for a core | Times scheduled |
|---|---|---|---|
| Lanes | 242 | 172 | 1.27 |
| Sockets | 89 | 112 | 1.65 |
| Raft | 65 | 56 | 0.78 |
| Compaction | 46 | 31 | 0.23 |
| Watchers | 43 | 42 | 0.59 |
| Log | 39 | 37 | 0.79 |
| Write-back, reads and the rest | 28 | 47 | 0.33 |
| The tunnel and the kernel's workers | 267 | | |
| Taken by the host | 40 | | |
| All | 859 | | |

An event took 4.6 packets and 9.2 KB, counted at both ends on the servers, and wrote 14 KB to their disks.

**The silence.** All eight of the machine's shards went to the same survivor, within a second. Its lanes then had two cores' worth of cold work, so the longest wait was 2.7 s, and 3.1 s for a watcher.
It led 15 shards and its teammate 9 for the rest of the run. The repair copied two shards at a time, each in 36 to 41 s, which is about 10 MB a second.
After 160 s, 16 of the 24 shards still had two copies. Recorded clients ran through the silence and the machine's return, and their 21,616 posts and 85,341 runs broke no promise.

## 2. Thirty minutes, and a silence

`5371aa9b` with [a guided build](build-flags.md), on other machines of the same kind, in six stages of six minutes. Every answer was right. **It stayed outside the limits.**
These hosts took 90 to 130 µs for each event, against 40 in the first run, so the two runs' tails do not compare.

Loading took 95 s, and 19 handovers.

| Stage | Commit p50 | p99 | Longest | Effect p99 | Update p99 | Refused |
|---|---|---|---|---|---|---|
| 1 | 13 to 14 | 51 to 57 | 863 | 103 to 109 | 59 to 61 | 0 |
| 2 | 16 to 17 | 61 to 63 | 401 | 109 to 110 | 70 to 72 | 0 |
| 3 | 17 to 19 | 54 to 63 | 563 | 108 to 117 | 66 to 76 | 0 |
| 4 | 18 to 23 | 47 to 62 | 360 | 93 to 110 | 57 to 71 | 0 |
| 5 | 17 to 20 | 82 to 161 | About 1,700 | 160 to 249 | 106 to 124 | 13,815 |
| 6, one falls silent | 19 to 20 | 193 to missed | 2,324, repeats included | 263 to missed | 159 to 193 | 45,943, and 6,148 cut off |

One generator was marked as late in five stages.

- **The five stages without a fault had 337 handovers,** for the reason that the next section gives. Leaders stood at 9, 14, 1, 14, 9, 1, 6, 10 and 8 when the machine fell silent, and it was one with 14.
- **All refusals came from one machine,** in two spells in which its host took 45 to 70% of it. One teammate was robbed too in the first, and relief ended neither in time. The second came a minute after the repair had ended.
- **The silence.** The survivors took seven shards each. The repair of 24 shards ended 135 s after the silence began, and refused nothing. In the first run it would have taken over seven minutes.
- Recorded clients ran for the last 13 minutes. Their 83,559 posts and 332,124 runs broke no promise.

| µs of a machine for an event | First run | Stage 1 | Stage 4 |
|---|---|---|---|
| Lanes | 242 | 172 | 190 |
| Sockets, or clients and links | 89 | 70 | 64 |
| Raft | 65 | 54 | 49 |
| Compaction and write-back | 61 | 26 | 40 |
| Watchers | 43 | 35 | 34 |
| Log | 39 | 41 | 37 |
| The whole machine, without what was stolen | 819 | 625 | 623 |
| Packets | 4.6 | 3.7 | 3.4 |

The machines are under half busy, so the remaining distance is not CPU. The median second's p99 is 45 to 53, and the median event takes 13 to 23 ms where the bare round trip and sync take 3.
We have not yet traced a slow event through its hops on these machines.

## 3. Three and twelve machines

`5371aa9b` with [a guided build](build-flags.md), `--doc-scale 0.05` and `--space-rate 2500`, on machines as above. Twelve had 18,000 spaces and four generators, and stages of 70 s.
Three of them then had 9,000 spaces and two generators, and stages of 120 s. Each is one run, with every answer right. The stages are too short to count as rates that hold.

| Machines | Offered | For each | Missed | Commit p50 | p99 | Effect p99 | Node's µs an event | Machine's, with what was stolen |
|---|---|---|---|---|---|---|---|---|
| 3 | 15,000 | 5,000 | 0 | 16 | **34 to 35** | **60 to 61** | 241 | 349 |
| 3 | 25,000 | 8,333 | 0 | 22 to 23 | 71 to 87 | 128 to 149 | 208 | 303 |
| 3 | 30,000 | 10,000 | 2,965 | 33 to 35 | 139 to 155 | 209 to 232 | 198 | 286 |
| 3 | 35,000 | 11,667 | 20,362 | 30 to 33 | 400 to 503 | 487 to 577 | 186 | 238 |
| 12 | 60,000 | 5,000 | 0 | 17 to 20 | 52 to 62 | 103 to 110 | About 255 | 428 |
| 12 | 80,000 | 6,667 | 0 | 21 | 67 to 82 | 121 to 135 | | |
| 12 | 100,000 | 8,333 | 0 | 24 to 29 | 103 to 134 | 165 to 199 | About 206 | 310 |
| 12 | 120,000 | 10,000 | 0 | 31 to 35 | 136 to 174 | 208 to 238 | | |

Only the first row is within the limits. Some generators were marked as late: one of three machines' from 30,000 on, and one of the twelve's in each of the last three stages.

**The rate now grows with the machines.** At `a35585d0`, twelve missed events from 64,000 a second on, and an event cost them a fifth more than it cost three. At 8,333 a second each, both now spend the same on it.

**The tail is set by robbed machines, and by the cure.** Hosts took 5 to 55% of a machine, in spells of a few seconds that went from one to the next.
This build relieved any machine with stolen time and slow queues, one shard after another. So the twelve made 25 handovers a minute, and ended with 15, 7, 2, 9, 15, 0, 0, 11, 13, 17, 1 and 6 leaderships.
At 100,000, the busiest machines of the slow seconds were mostly takers, at 330 to 365% of four cores, while the relieved ones ran their lanes at 2 to 40% of one. The three made 56 handovers in nine minutes.
We had guessed from the first run that relief came too late. Relief that follows every spell is too late as well, and it stays after the spell has gone. [The rule was changed](calm-placement.md) after this run.

**Effects missed their limit where commits nearly met theirs.** Their p99 was 50 ms above the commits' at 60,000, against 26 on three machines. They gathered for up to 20 ms in this build, which is [8 ms now](costs-follow-load.md).

## 4. With relief only for a lasting theft

`5f191a09` with a guided build, on the machines of the second run, in stages of five minutes at 25,000 events a second and 60,000 watchers. Every answer was right. **It stayed outside the limits.** The hosts took about 130 µs for each event.

| Stage | Commit p50 | p99 | Effect p99 | Update p99 | Refused |
|---|---|---|---|---|---|
| 1 | 13 to 14 | 67 to 71 | 125 to 128 | 75 to 79 | 0 |
| 2 | 14 to 16 | 72 to 90 | 132 to 150 | 77 to 86 | 0 |
| 3, one falls silent | | 56 to 66 | 101 to 105 | | 0, and 2,012 cut off |

The new rule ended the refusals, but not the moves: the first two stages had 85 handovers, and loading had 8. The median second's p99 was 47.
The silence cost a longest wait of 1,447 to 1,508 ms, and 2.8 s for a watcher. The repair took 105 s. Recorded clients' 35,461 posts and 141,147 runs broke no promise.
An event took 181 µs of the lanes, 55 of Raft, 42 of the clients' thread, 41 of the log, 36 for watchers, 30 of the links and 27 for the state, and 3.9 packets.

## 5. Hop by hop

See [where the time goes](where-the-time-goes.md).

## 6. The busiest lane, and the planner's patience

See [the busiest lane](where-the-time-goes.md#the-busiest-lane) for the first question. Every answer was right.

The planner now outwaited every short spell, but it was too slow for a lasting one. A host took 50 to 60% of one machine for three minutes. Its first shard left 51 s after it had stalled, and its last after 128 s.
In seven minutes, 21,000 events were refused. While the documents were loaded, seven stores stalled for their disks, and ten shards changed leaders without an order.

## 7. The table again, a release and a feed

`ebe86a06`. See [the table](where-the-time-goes.md#the-table-again). Five minutes of the whole service missed no event, and no shard was handed over for `waiting`. Updates had a p99 of 44, 47 and 72 ms.
But six shards changed leaders without an order while the documents were loaded, beside stalls for the disks. Nine handovers then gave the shares back. [Their logs had fallen behind](bulk-and-leaders.md).

The same machines then began a new cluster with `--doc-scale 0.05`, and one generator offered 25,000 events a second. Each is one run.

| | Target | Measured |
|---|---|---|
| A release of ten programs in 9,000 spaces | 10 s | 2.7 s, at a p99 of 44 ms and 69 for effects. None was refused. |
| Its rollback | 10 s | 2.3 s, at 41 and 74 |
| A feed's consumer that was away for 33 s | Reads at three times the rate of changes | **Missed.** It had not caught up after 116 s, when we ended the run. |

Ending it lost the figures of the feed's lag and cost, and its check. The consumer was on the generator's machine, whose host took 31%, and read through one tunnel. The servers were under 60% busy, but for one robbed machine.
So the consumer's machine is the likelier limit. A feed that is divided among several machines was not tried.

## 8. Who loses shards while documents are loaded

`fccc41ce`, with a twentieth of the servers' time stolen. Every store reported a slow disk within a minute. After 70 s one resigned all its eight shards within 300 ms, with no reason in its log, and all went to one teammate.
That one resigned its twelve 26 s later, so the third led all 24. Twenty handovers then gave the shares back under the first events, of which 1,600 missed.

We had suspected the rule for an engine that takes no work for 30 s. It was the rules for a slow log: both resignations came as that machine's wait for its disk rose tenfold. See [waiting for oneself](waiting-for-oneself.md).

With [that mended](bulk-and-leaders.md), other machines of the same kind loaded the documents in about 125 s, and **no shard changed its leader.** Their hosts took 7%.
Events began at the full rate at once, on cold spaces and beside the load's compactions. In those 20 s, 3,231 of 500,000 missed, and one machine with 19% stolen was relieved of three shards.

## 9. The release, on nine and on six

`f48ee1a1`. Five clusters with 228 cores in all ran at the same time, and **these were the worst hosts that we have met.** We cannot rule out that our own clusters robbed each other, but the theft went on after most had been given back.
Figures are of all generators together. One or more of those was marked as late in every stage. Every answer was right. Loading changed no leader.

| Nine, five minutes each | p50 | p99 | The median second's p99 | Longest | Effect p99 | Update p99 | Refused | Node's µs an event |
|---|---|---|---|---|---|---|---|---|
| 1 | 20 | 112 | 75 | 797 | 194 | 117 | 0 | 497 |
| 2 | 16 | 119 | 50 | 970 | 218 | 139 | 0 | 480 |
| 3 | 17 | 312 | 107 | 2,849 | 597 | 335 | 4,543 | 484 |
| 4 | 22 | 150 | 72 | 880 | 213 | 157 | 5,444 | 495 |
| 5 | 24 | 268 | 98 | 1,862 | 418 | 269 | 16,654 | 525 |
| 6 | 28 | 478 | 151 | 2,847 | 594 | 329 | 41,965 | 553 |
| 7 | 34 | 301 | 159 | 1,659 | 387 | 297 | 3,739 | 566 |
| Four more, in which one falls silent | 33 | 219 | 116 | 3,490, repeats included | 392 | 216 | 6,902, and 2,704 cut off | |

**It stayed far outside the limits.** Over the first 30 minutes the hosts took 6, 15, 7, 32, 14, 12, 52, 6 and 17% of the servers, and each of seven lost over 45% for ten seconds. In the second stage a bare log had a p99 of 47 to 53, which is the whole limit.
There were 81 handovers for `waiting`, and 42 that gave shares back. The later stages were slower and dearer. We did not separate the theft from the growth of the data.

The silence came after a pause for the check of the answers. Its refusals ended after eight seconds. The last of its 24 copies was ordered only after 222 s, against a whole repair of 105 to 135 s on better hosts.
Recorded clients ran for 14 minutes before it and through it. Their 125,571 posts and 496,733 runs broke no promise.

**Six machines carried the same service** for ten minutes, with a p99 of 155 and 130, and 5,556 of 15 million refused. Their hosts took 4 to 18%, and the bare log had 70 to 82. An event took 401 µs. At 0.4.0, six had refused 8%.

## 10. Three and twelve, and the feed again

| Machines | Offered, for five minutes | Missed, % | p50 | p99 | Effect p99 | Node's µs an event |
|---|---|---|---|---|---|---|
| 3 | 10,000 | 0 | 17 | 54 | 92 | 446 |
| 3 | 15,000 | 0 | 21 | 91 | 136 | 352 |
| 3 | 25,000 | 9.5 | 49 | | | 330 |
| 3 | 30,000 | 17 | 61 | | | 330 |
| 3, HTTP | 10,000 | 0.35 | 25 | 659 | 802 | 523 |
| 3, HTTP | 20,000 | 15 | 1,190 | | | 433 |
| 12 | 40,000 | 0.03 | 24 | 197 | 358 | 408 |
| 12 | 60,000 | 0.04 | 27 | 182 | 253 | 308 |
| 12 | 100,000 | 8.0 | 60 | | | 277 |

None is within the limits. The twelve completed at most 91,000 a second, which is 92% of the three's 24,850 for each. Two of them lost 45% to their hosts throughout, and one of those lost shards in elections. Their bare log had a p99 of 170 to 200.

The three did far worse than in [the third run](#3-three-and-twelve-machines), where an event took 241 µs at 15,000. So the same three then ran new clusters of both versions in turn, for a minute each at 15,000 a second.

| | Missed, % | p50 | p99 | Effect p99 |
|---|---|---|---|---|
| a35585d0 | 0.9, 0.0 | 29, 31 | 822, 81 | 809, 151 |
| 0.6.0 | 0, 1.0 | 29, 21 | 82, 820 | 144, 628 |

So these machines are slow for both, and two runs of each show no difference. The build of the third run was not put on them.

**The feed still misses.** Nine of the twelve, with 6 to 45% stolen, made 35 MB of JSON a second. One consumer was 0.6 s behind at the median and 8.7 s at the p99. After 33 s away it read 41 MB a second, against a target of three times the changes, and had not caught up after 66 s.
It was busy for 8% of the time, so our guess that its machine was the limit was wrong. A bare TCP stream to it from three of the idle servers carried 82, 252 and 63 MB a second, and a page needs all shards' leaders, the most robbed too.
The copy that it kept was right. The feed cost about 1% of CPU time, which is within that run's noise.
