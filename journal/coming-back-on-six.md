# Coming back, on six machines

## The question

Does the whole service, at its peak, come back from a bulk load, a reboot, a choked link and a silent machine as quickly as we want? The fixes for [repairs](repairs-in-time.md) and [choked links](choked-links.md) had only run on one machine, where nodes share a disk and packets cost little.
The targets and the question were fixed before the machines were started.

**Two of the five rows are met, one in half, one misses by 2 s, and the silent machine misses clearly.** Every answer was right, and the recorded clients beside each fault kept every promise.

## Method

Six virtual machines of four cores held 40 million documents, and three generators offered 25,000 events a second beside 60,000 watchers, as in [the run of thirty minutes](thirty-minutes-on-six.md). `--aged 3000000` had all pairs of each generator's spaces meet first.
A further client wrote 40 documents a second to 240 spaces, only through the four machines that had no fault of their own. Each row is one run on the same cluster, on shared hosts. The figures of 0.6.0 are from other hosts. It took 39 core-hours.

| Fault | Target | 0.6.0 | Now | Build |
|---|---|---|---|---|
| A bulk load of 150 s | No copy is over 10 s behind | Minutes | **4.6 s** | `d9bf6f41` |
| One link has 100 Mbit/s for 45 s | It leads nothing after 5 s, and gets nothing back | 19 s; two shards back | **3 s; none** | `d9bf6f41` |
| | Calls at other nodes wait 5 s at most | 45 s at any node | **2.3 s** | |
| All reboot | The full rate 10 s after all are ready | Not in 75 s | 21 s | `d9bf6f41` |
| | Within the limits after 30 s | Not in 75 s | **27 s** | |
| One machine falls silent for 150 s | Waits of 1.5 s | 3.3 s | 3.8 s, then 2.3 s | `6372b5ba`, then `9cbd163e` |
| | Three copies within 120 s | 15 of 24 ordered after 190 s | 180 s, then 154 s | |
| It returns | Settled within 300 s | Over eleven minutes | 453 s, then 302 s | |

## What each showed

**The bulk load.** Lags were sampled every 5 s. Just afterwards, while the pairs were injected and the first events came, one store was behind on 16 shards for 47 s. Its host withheld 10 to 20% of its time, and neither kind of write is held back as an import is.

**The link.** 10,221 events missed, against 126,000. Clients whose own sockets went to the choked machine waited up to 21 s. When the link was freed, catching up made events wait 2 s for about five seconds.

**The reboot** was a kill, the loss of the markers, and the eviction of the data from the page cache. All were ready 8 s after the kill, and 376,000 events missed in all.

| Seconds after all were ready | 0 to 3 | 3 to 9 | 9 to 15 | 15 to 21 | From 21 |
|---|---|---|---|---|---|
| Events a second | 5,800 | 17,900 | 22,200 | 24,100 | 25,000 |

For the first nine seconds five of the machines were over 90% busy, with no notable wait for the disk. Then one or two stayed saturated, and the first shard was handed over at 15 s. We took no profile, so what the time went into is not known.

**The silent machine.** Its successors were elected within 2 s. They were then over 90% busy for two seconds more, presumably with opening its spaces. Writes through other nodes waited at most 1.8 s in the first run, and 1.3 s in the second. Nothing was changed for this between the two.

After the first run, followers became sources too, large stores got a higher pace, and a returned store four copies at a time in place of two. Each copy has about 480 MB.

| | `6372b5ba` | `9cbd163e` |
|---|---|---|
| Shards repaired after 60 s, 120 s and 150 s, of 24 | 3, 17, 23 | 5, 17, 22 |
| The three machines that took the copies were busy, % | 70 to 90 | 80 to 97 |
| Events that missed in the first 10 s | 7,551 | 2,490 |
| In the rest of the repair | 5,370 | 21,839 |
| After the return | 18,484 | 0 |

**So the higher pace did not shorten the repair, and four times as many events were refused during it.** Only its last shards were done sooner, one of them because its old store was back. The takers carry their own quarter of the load beside the copying, and have little CPU time left.
That is what stands in the way: 11 GB must be taken in by three machines that are two thirds busy already. Less work for each byte copied, or a spare machine, was not tried.

So the higher pace was [taken back](repairs-in-time.md). No run on six machines followed that.

The return gained much more. The store was idle, and four copies at a time took no longer than two. Its first move still began only 45 s after it was back. In the first run the load ended 310 s after the return, so its 453 s are too kind.
