# Thirty minutes on six machines

## The question

Does the whole service, with 40 million documents, 25,000 events a second and 60,000 watchers, stay within the limits on six machines of four cores, in each five minutes of thirty? Where does its time go?
On calm hosts it has only run for 75 s at a time, which ends before compaction has reached its real cost. One machine cannot answer this: six nodes and their generators do not fit on it,
loopback charges little for packets, and all nodes would share one page cache and one disk. The smallest set-up is six servers and three generators. This was written down before they were started.

The second run asks the same of 0.7.0 (`6826ba33`), on the same set-up, and was also written down first: does an event that is cheaper on one machine shorten the tick and the tail on six, and are compaction's stalls gone there too?

## 0.7.0: closer, but no

**One of the six windows was within the limits, and none was within twice the bare log's p99, so the target is missed.** They took 2.5 to 3.7 times as long as the bare log. No event missed, and every answer was right.
Each release had one run, on different hosts. The second's bare log was a fifth quicker, so a part of the gain is the hosts', and these runs cannot say how much. Times are in ms.

| All thirty minutes | [0.6.0](#060-no) | 0.7.0 |
|---|---|---|
| **The limit:** the bare log's p99 | 26 | 21 |
| Withheld from the servers: their mean, and the worst, % | 2.2, 4.3 | 2.4, 5.6 |
| **An event's** p50 and p99 | 21, **88** | 14, **63** |
| That p99, as a multiple of the bare log's | 3.4 | 3.0 |
| The p99 of effects, and of updates | 145, 94 | 101, 67 |
| Missed, of 45 million | 5,468 | 0 |
| Stalls in the history: for the disk, and for queues | 4, 14 | 0, 9 |
| Compaction's cores in a machine's 5 s: the median, the p99 and the most | 0.20, 0.79, 1.3 | 0.17, 0.31, 0.42 |
| µs for an event: the lanes, the node and the machine | 189, 417, 627 | 170, 386, 562 |
| µs for an event that the node's threads wait for a core | 497 | 326 |
| The largest node, GiB | 7.0 | 6.1, and still growing |
| Loading, s | 191 to 192 | 164 to 170 |

These are the windows of 0.7.0. Those of 0.6.0 [follow](#060-no), in the same form.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| **The limit:** the bare log's p50, p90 and p99 | 4.5, 8.4, 22 | 5.4, 11, 29 | 4.8, 7.9, 16 | 4.2, 7, 18 | 3.7, 5.6, 9.6 | 3.7, 7.6, 21 |
| **An event's** p50, p90 and p99 | 14, 27, **82** | 17, 34, **87** | 16, 28, **51** | 14, 29, **66** | 12, 20, **34** | 12, 26, **53** |
| Its p99.9, and the longest | 330, 901 | 183, 498 | 124, 449 | 152, 409 | 61, 150 | 107, 338 |
| Its mean within the node, and the median tick | 13, 5.3 | 15, 6.7 | 14, 6.1 | 13, 5.3 | 9.8, 4.8 | 11, 4.5 |
| The p99 of effects, and of updates | 128, 81 | 138, 90 | 83, 56 | 94, 69 | 59, 39 | 85, 57 |
| Missed | 0 | 0 | 0 | 0 | 0 | 0 |
| Stalls in the history: for the disk, and for queues | 0, 2 | 0, 3 | 0, 0 | 0, 1 | 0, 0 | 0, 3 |
| Withheld from the worst server, and generator, % | 6.2, 11 | 12, 13 | 5.1, 11 | 3.7, 10 | 2.3, 5.6 | 9.3, 12 |

| Share of the servers' cores, % | Computing | Sending, and the rest of the kernel | Waiting for the disk | Withheld by the host | Idle |
|---|---|---|---|---|---|
| Loading | 34 | 37 | 2 | 2 | 24 |
| Events, in each of the six windows | 31 to 34 | 27 to 28 | 1.7 to 1.8 | 0.9 to 4.8 | 33 to 37 |

| µs for an event: running, and waiting for a core | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Lanes | 165, 120 | 176, 143 | 177, 132 | 172, 124 | 167, 108 | 165, 118 |
| Compaction | 31, 26 | 37, 38 | 40, 37 | 43, 35 | 45, 30 | 42, 32 |
| Raft | 43, 35 | 41, 40 | 41, 37 | 42, 36 | 41, 32 | 40, 34 |
| Watchers | 27, 19 | 28, 25 | 28, 22 | 27, 20 | 26, 15 | 25, 17 |
| Clients | 35, 28 | 35, 32 | 35, 30 | 35, 29 | 34, 25 | 33, 27 |
| Log | 30, 24 | 28, 26 | 29, 25 | 29, 25 | 29, 22 | 29, 23 |
| Links | 19, 27 | 19, 30 | 19, 29 | 19, 28 | 18, 25 | 18, 27 |
| Write-back | 16, 14 | 17, 20 | 17, 18 | 16, 16 | 15, 11 | 15, 13 |
| The whole node | 375, 310 | 392, 378 | 397, 351 | 393, 330 | 385, 282 | 376, 307 |
| The whole machine | 553 | 565 | 575 | 572 | 561 | 548 |

The node takes 7% less for an event, and the machine 10%. Half of the machine's gain lies outside the node, so it may be the hosts'. Lanes, compaction and watchers are cheaper.
Raft, clients and the log together take a tenth more, beside a shorter tick and about 500 syncs a second where there were 355.

**Loading is quicker, but less even.** Compaction [held back](bugs/compaction-got-its-threads-too-late.md) two stores' writes for 86 and 41 s, and the others' for 3 to 6. Up to the start of the run, one machine refused 14,300 requests, twice the most of 0.6.0. In the thirty minutes neither counter rose.

### What stands in the way

| In a machine's 5 s | Share of the time, % | Its posts over 32 ms within the node, % | Over 64 ms, % | Share of all over 64 ms, % |
|---|---|---|---|---|
| Its host withheld over 8% | 7.1 | 19 | 5.4 | 62 |
| Otherwise, it had over 5,500 posts a second | 14 | 3.4 | 0.8 | 27 |
| Or compaction took over 0.45 cores | 0 | | | 0 |
| None of these | 79 | 0.8 | 0.1 | 11 |

- **A slower machine keeps its share.** Robbed machines have three fifths of the tail. In minutes 5 to 10, one lost 12% to its host, and a quarter of its posts took over 32 ms within the node, where four others had under 2%.
  Each machine still led eight shards at the end of every window. The run's only two handovers gave shares back, in its first five minutes. The one window within the limits was the one with the least theft.
- **More work** has a quarter. In minutes 15 to 20, one machine had 5,300 posts a second, lost only 0.8%, and was 75% busy. Its posts spent 25 ms in the node, and the others' 9 to 11.
  Two other machines carried 5,100 and 5,200 in earlier windows while about 60% busy, so its cores were probably slower too. We did not measure that.
- **The tick's slope is as it was.** In calm spans, a machine that is 50 to 55% busy ticks every 3.2 ms, and a post spends 7 ms in it. At 60 to 65% those are 6.7 and 12, and at 70 to 75% they are 11 and 20, much as with 0.6.0.
  So the typical event gained because the machines are less busy. It still takes over three times the bare log's p50, and a machine with a fifth more work takes about twice as long.
- **Compaction's bursts are gone,** and with them the stalls for the disk.

The hosts do not explain it all, since even the calmest window had 34 ms beside the bare log's 9.6. Neither another slope nor moving shards off a machine that is only somewhat slower was tried in these runs.

## 0.6.0: no

**None of the six windows was within the limits, or within twice the bare log's p99.** Over the whole run, commits had a p99 of 88 ms, effects 145 and updates 94, beside 26 for the bare log.
Of 45 million events, 5,468 missed, all in the last five minutes. Every answer was right. It is one run of `143326a9`, on shared AMD EPYC virtual machines whose network is a tunnel on their own cores. Times are in ms.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| **The limit:** the bare log's p50, p90 and p99 | 5.7, 11, 36 | 5.7, 9.2, 20 | 5.7, 9.7, 24 | 5.3, 8.4, 22 | 5.7, 9.2, 21 | 5.6, 9.9, 31 |
| **An event's** p50, p90 and p99 | 20, 35, **103** | 21, 34, **71** | 21, 34, **62** | 20, 33, **88** | 21, 32, **66** | 22, 37, **167** |
| Its p99.9, and the longest | 269, 752 | 179, 536 | 142, 362 | 224, 1,055 | 284, 1,573 | 730, 1,056 |
| Its mean within the node, and the median tick | 18, 7.6 | 18, 8.7 | 17, 8.4 | 17, 8.2 | 17, 8.3 | 21, 9.3 |
| The p99 of effects, and of updates | 169, 110 | 118, 80 | 99, 64 | 143, 96 | 115, 70 | 221, 155 |
| Missed | 0 | 0 | 0 | 0 | 0 | 5,468 |
| Stalls in the history: for the disk, and for queues | 1, 5 | 0, 1 | 0, 0 | 3, 2 | 0, 3 | 0, 3 |
| Withheld from the worst server, and generator, % | 5.5, 14 | 4.5, 10 | 2.7, 17 | 5.6, 11 | 5.8, 14 | 8.2, 9.4 |

| Share of the servers' cores, % | Computing | Sending, and the rest of the kernel | Waiting for the disk | Withheld by the host | Idle |
|---|---|---|---|---|---|
| Loading | 33 | 35 | 5 | 2 | 26 |
| Events, in each of the six windows | 34 to 37 | 30 to 31 | 1.3 to 1.5 | 1.3 to 2.9 | 28 to 31 |

| µs for an event: running, and waiting for a core | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Lanes | 181, 165 | 191, 175 | 193, 165 | 187, 164 | 188, 158 | 195, 176 |
| Compaction | 43, 49 | 41, 51 | 45, 58 | 58, 61 | 49, 57 | 61, 71 |
| Raft | 40, 50 | 40, 52 | 40, 49 | 39, 49 | 39, 47 | 38, 51 |
| Watchers | 33, 46 | 34, 49 | 34, 46 | 32, 46 | 33, 44 | 32, 48 |
| Clients | 32, 41 | 32, 43 | 32, 41 | 31, 41 | 32, 39 | 31, 42 |
| Log | 24, 27 | 25, 28 | 25, 27 | 24, 27 | 24, 26 | 23, 27 |
| Links | 19, 40 | 20, 41 | 20, 39 | 19, 39 | 19, 38 | 19, 41 |
| Write-back | 18, 26 | 18, 29 | 19, 27 | 18, 27 | 18, 25 | 18, 30 |
| The whole node | 404, 483 | 413, 509 | 419, 493 | 421, 492 | 416, 474 | 431, 531 |
| The whole machine | 612 | 626 | 634 | 630 | 622 | 635 |

**Loading** took the generators 191, 191 and 192 s, so it has no tail. With no core idle or withheld, the same work would take 130 s. Each machine wrote 45 GB, and its disk was busy for 33 to 43% of the time.
Yet compaction held back the stores' writes for 8 to 55 s each. In the thirty minutes that counter never rose.

### The typical event waits for ticks

It takes nearly four times the limit, and most of that passes within the node, where a sync takes 0.8. The machines are 61 to 71% busy, which is on the slope where [the tick](costs-follow-load.md) lengthens to save CPU time.
These are the medians of all machines' spans of 5 s in which the host withheld at most 2%:

| The machine is busy, % | 50 to 55 | 55 to 60 | 60 to 65 | 65 to 70 | 70 to 75 | 75 to 80 |
|---|---|---|---|---|---|---|
| Spans | 28 | 187 | 547 | 601 | 184 | 40 |
| Tick | 3.9 | 5.0 | 6.5 | 9.2 | 10.3 | 14.6 |
| A post's mean within the node | 9.1 | 10.3 | 13.0 | 16.3 | 21.3 | 25.6 |

So a post spends about two ticks in the node, and a tenth of the machine's work goes with about 4 ms. Waits for a core grow along with the tick, and no run with another slope has told the two apart.

### Why the last ones were last

| In a machine's 5 s | Share of the time, % | Its posts over 32 ms within the node, % | Over 64 ms, % | Share of all over 64 ms, % |
|---|---|---|---|---|
| Its host withheld over 8% | 5.3 | 32 | 11 | 45 |
| Otherwise, it had over 5,500 posts a second, where the mean is 4,167 | 17 | 6.5 | 1.0 | 21 |
| Or compaction took over 0.45 cores | 2.5 | 17 | 3.4 | 7 |
| Or both of those | 0.4 | 31 | 8.6 | 4 |
| None of these | 75 | 2.2 | 0.4 | 23 |

- **A slower machine** has nearly half. Hosts took up to half of one server, in spells of 5 to 60 s. Nine in ten of the misses came in four seconds of one spell, on a machine that also had the most popular space. Four shards were then handed over, and five more handovers gave the shares back.
- **More work** has a fifth. The most popular space has a tenth of all events, and each minute it is another one. The first 5 s after a change were hardly worse than the rest.
- **Compaction's bursts** have a tenth, and are the part that the store causes itself. It runs at 0.2 to 0.3 of a core, then at 0.6 to 1.0 for about half a minute, and then often rests. All four stalls for the disk lay in such a burst, on one machine at a time.

Theft is not the whole cause. In the calmest window, the servers lost 1.3% and none stalled, and the p99 was still 62. A robbed generator was marked as late in it, but the other two had 66 and 50.

### What grows, and what is dear

Only compaction grows much, by about two fifths. The lanes gain 4 to 8%, most of it in the first ten minutes. A store's state went from 10 to 11 GiB to 13 to 15, and an event wrote 9 to 11 KB to the disks.
The largest node grew to 7.0 GiB in 25 minutes and stayed there, with `--memory 8GiB`.

These are µs for an event, from 20 s of samples on two machines in the third minute. They give the lanes a fifth more than the table above, and one of the two had the most popular space.

| Thread | In all | Its largest parts |
|---|---|---|
| Lanes | 214 | Programs' own code 29, interrupts 24, copying memory 12, `run_any_rule` 10, taking the sandbox's machine back 9, the write buffer 7 |
| The tunnel, and the kernel's workers | 83 and 41 | An event takes 12 TCP segments, the tunnel's own included. |
| Compaction | 47 | LZ4 10, and clearing fresh pages for its files 8 |
| Raft | 40 | Copying memory 6.5, writing to sockets 5, waking and sleeping 3 |
| Watchers | 38 | Writing to sockets 10 |
| Log | 24 | Syncs 10, and writes 5 |

A lane is scheduled 0.8 times for each event, so it finds cold caches, and takes 190 µs where a saturated one on one machine takes 115. In the 28th minute, compaction spent half as much on LZ4 and three times as much on adding rows to blocks.

## The method

Each server ran `scripts/machines serve` with `--memory 8GiB` and `--disk-reserve 1GiB`, on 16 GiB of memory and 24 GiB of disk, of which 7.8 always stayed free. Each generator had eight cores, needed at most 4.1 GiB, and checked its answers in under a minute:

```sh
tidewell-lab bench tidewell --url $URLS --client shared --scale 0.33333 --shares 3 --share $I --json \
  --rate 25000,25000,25000,25000,25000,25000 --warm-up 2s --duration 5m --watchers 20000 --watch-connections 1000
```

- An earlier call had loaded the data and offered that rate for 45 s, unchecked, so that the three began together on warm caches. During the loading and those 45 s, each machine of 0.6.0 refused up to 7,100 requests.
- Six stages give exact histograms, which were merged over the generators. Between two stages a generator rests for about 1 s, and 2 s more go unmeasured.
- **The bare log** ran on the same servers throughout, at 180 records a second. It sends 1.3 KB to two others, and answers once two have synced. On the idle machines its p50 was 5, and its p99 8 to 11.
- Threads' times are from `schedstat` and the shares from `/proc/stat`, each second. Waits within the node are from its metrics, every 5 s. That and the bare log took about 8 µs for each event.
- With 0.6.0, the second profile fell into the last window's worst spell, just after most of its misses, and may have added to that window's tail.
- With 0.7.0, profiles were taken at the same times, and the samples so far were copied off the machines in about the 17th and 26th minutes. The generators' lateness had a p99 of 0.3 to 5 ms.

## Wrong guesses, before the first run

- That 75 s at the edge of the limits would stand for the service. Those runs had a p50 of 13 to 16, on hosts that took under 1%, and an event cost them only 3 to 10% less. The tick's slope explains a part of the difference at most.
- That the stalls of one machine after ten million events would rule here too. Each copy here gets half of the events, its bursts came apart from its teammates', and they made only a tenth of the tail.
- That 24 GiB would barely do. The state grew by 3 to 4 GiB, where we had reckoned with 5 and more room for compactions.
