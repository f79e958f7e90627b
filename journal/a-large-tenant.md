# A large tenant: queries leave the lane

## The problem

At full size `bench tenant load` had an update p99 of 11 s against a target of 100 ms, and a reconnect did not end while the load lasted.
[An earlier comparison](where-queries-run.md) at a tenth of the size had found that queries do not fill the lane. Profiles at full size showed what that had hidden:

- **The working set does not fit.** 10,000 queries list and read some 450,000 rows and documents, by estimate 135 MB of cells. A lane's cache had 43 MB.
- **A first run took 660 µs of the lane,** a quarter of it for eviction. With a quarter of the lane, 9,000 of them need 24 s.
- **Indexes missed their waves.** After 16 loads their jobs waited for a reader, the next handlers spoiled the batch, and its rows were made again.
- **A scan spent 60% of its time in the write buffer,** with two binary searches in each of its many runs.

## Options

| Option | Verdict |
|---|---|
| More memory and a larger share on the lane | Not built. Even warm, 3,000 reruns a second would need about 40% of a lane that the events nearly fill. |
| A pool with a snapshot for each run, which declines if an index is stale | Commit 1e4ba86e. Under load it was mostly stale. |
| A pool that lays the view's changes over a stale index | Not built. Each errand would run the index's functions again. |
| **A pool that gets its snapshot only when the space is settled** | Built. |

## Decisions

- **Settled** means that the leader has every document of the view, and current indexes. To be so after each wave, an index may make six loads on the
  spot for each run in the wave, and handlers wait for the wave's verdict while topics are due.
- **A result always goes out,** as it is right for its seq. It stands only if no id that has changed since is among its reads.
- **An errand does only the usual.** Derived values, broken indexes, damage, limits and long runs go back to the lane, so none of that is written twice.
- **Only spaces with 100 topics use it.** A run without a cache takes several times the CPU of a warm one. That number is a guess.
- **A topic keeps its listings,** and the ids that change within them. Its next run reads just those, and scans only if too few rows are left.
  We expected this to save CPU. It decided the latency too: with scans the pool never got over two cores, probably because they queue at the buffer's lock.

## Measured

`bench tenant load reconnect --stores 1 --executors 0 --client shared --duration 8s`: full size, one node on six cores of a machine with a load of
100 to 300. Each row is one run. They were minutes apart, and the small spaces' p99 alone ranged from 9 to 18 ms. The first ran under the profiler.

| Build | Update p50, p99, ms | Commit p50, p99 | Others' p99, times | Pool's cores | Reconnect: all current | Its commits' p50, p99 |
|---|---|---|---|---|---|---|
| On the lane | 5,243, 10,920 | 37, 124 | 3.4 | | over 8 s; updates up to 20 s late | 2,552, 39% missed |
| Pool, loads on the spot, searches in step, an order for each kind of row | 915, 1,511 | 42, 124 | 2.9 | 1.9 | over 8 s; up to 5.5 | 40, 754 |
| The same, beside compilers | 765, 1,563 | 60, 291 | 5.5 | 1.5 | over 8 s; up to 11 | 71, 549 |
| Queries' errands do not wait for spare time, as builds' do | 383, 1,412 | 71, 210 | 3.1 | 1.8 | over 8 s; up to 7.4 | 147, 1,239 |
| Kept listings, beside compilers | 55, 103 | 37, 85 | 2.8 | 0.6 | 3.9 s | 51, 1,184 |
| The same, without them | **31, 82** | 18, 59 | 2.4 | | **3.8 s** | 34, 554 |

The four changes of the second row were not timed apart. Under the profiler that build had 4,123 ms for updates and 674 for commits, and the
fourth row's had 4,551, with 2% of its commits missed. So a little less CPU tips the lane over.

With three nodes on those six cores, all watches were current **6.2 s after the leader was killed**, at 2,000 events a second. Commits had a p99 of 600 ms,
and 175 of 23,933 counted as missed. Updates had a p50 of 50 ms and a p99 of 3.8 s. [Before](fan-out.md#selections-share-their-calls), it took 10.5 s at a tenth of that rate.

## What is left

**`load` still misses two of its limits:** commits take 59 and 85 ms against 50, and other spaces 2.4 and 2.8 times as long against 2. Updates met their 100 ms in one run of two.
They trail their commits by about 20 ms, so the commits are the distance. In the worse run the lane was 82% busy, which is 410 µs for an event, and waited for a core for another 15%.
Shares are from a profile of the fourth row's build, and the third column is an estimate.

| Term | µs | Could be | How |
|---|---|---|---|
| Nine loads of index rows, from RocksDB: three old entries, and the totals of three old and three new whole keys | 100 | 35 | No totals for whole keys |
| The rest of upkeep: 18 cells, their readers, and making the rows | 70 | 45 | The same |
| The handler's load | 30 | 30 | |
| Runs of the handler and three index functions, and their ends | 35 | 35 | |
| The store's rules for the post and 16 rows | 25 | 18 | The same |
| Taking back 1.5 results | 22 | 22 | |
| Cutting the wave, its feed, and eviction | 30 | 20 | The same |
| The write buffer, the kernel, the small spaces, and samples without a stack | 100 | 80 | The same |

Nearly all of it is first touches of memory. The one large step left is to keep no `n` row for a whole key until somebody counts by one. That changes what is stored,
and makes a first such count wait for a build, so it was not tried. At 285 µs the lane would be under 60% busy.

A sixth of the small spaces share that lane, so their p99 is probably the length of its rounds. They were not timed by lane.

**During a reconnect** commits still wait up to 0.7 and 1.5 s, and other spaces' up to 0.6 and 1.0 s. The lane is only 60% busy then. The generator itself sent 0.3 and 0.7 s late, as it opened 10,000
connections on two cores, and the node's `sockets` threads, which carry the posts too, took 1.1 cores for the handshakes.

**A failover misses its 5 s by 1.2.** It was not profiled. By the threads' CPU times, the new leader was at full work within 2 s. Then its lane was full, with a cold cache and
the events that had waited, while the pool made the first runs for about 4 s on only one core. The three nodes had two cores each, and a space gets all of the pool's threads but one.
With eight cores that term should be a fraction, unless the buffer's lock limits it.

## On eight cores

One node of eight cores ran `bench tenant load reconnect` at full size, on a host with a load average of about 60. **It missed the row again:** commits had a p99 of 170 ms, updates 280, and other spaces 3.2 times their 14.5. A reconnect took 5.5 s.
So more cores do not help. A second run, under a profiler and beside more compilers, fell behind for good: 62% of its posts were missed, with the space's lane 95% busy and no other thread over 14%.

| Of that lane's samples | Share |
|---|---|
| The upkeep of indexes | 47% |
| Within that, replacing entries. Nearly all of it is loads of totals, one `Get` at a time. | 25% |
| The sandbox's calls, mostly the handler's load | 11% |
| The store's rules | 6% |
| Eviction | 5% |

[Scouts](scouts.md) cannot help, since one program makes all the edits, one after another. Two steps are left, and neither was built:

- No totals for whole keys, as above. That removes the second row and much of the first, but a count by a whole key then needs a scan or a build.
- A wave's totals are known all at once, some 40 for each index. Other threads could read that list from its end while the lane reads from its start, so that the lane never waits for them. By estimate that frees a sixth of the lane, with no change of rows.

## Building

One index over a million documents took 9.8 s, and two more 17.8 s, under the profiler. Without it, and with the same code for builds, they took 8.9 + 12.4 and 7.5 + 12.5 s.

| Change | The first + two more, s | |
|---|---|---|
| Totals go by a hash and have twice the room; an errand's values share one allocation | 11.6 + 14.4; 8.8 + 18.3 under the profiler | The lane fell from 0.42 to 0.29 of the errands' time, and loads of totals left the profile. |
| A lone build has twice as much under way | 6.4 + 10.8; 8.0 + 13.1 beside compilers | Errands kept 1.9 cores busy, from 1.6. |

**Together they gain about a seventh, which is within the noise.** One index met the 10 s in seven runs of eight. Three take 17 to 21 s. With three nodes on the six cores it was 13 + 27 s. An entry costs 15 µs in errands, of which a quarter makes rows
and most of the rest is the sandbox, 5 on the lane, 4 in write-back, 1.5 in readers and 1.5 in the log. Three million are thus 81 s of CPU, or 10 s on eight cores that do nothing else,
and 14 s of the one lane. Leaving out whole keys' totals would take a third of the rows here too.

## What it costs

- One more thread for each lane. A space's watched queries may now take all cores but one, and pass no admission.
- An executor that is no store gets no snapshot, so it gains nothing. Nor do queries that read derived values.
- Kept listings take about 2 KB a topic here. They are dropped when the room for watches is seven eighths full, and the old latency would then return. That has no test.
- An index's loads on the spot make the lane's rounds longer.

## Planted faults

The simulator sends topics away from one or three on. The test is `many_different_watches_follow_writes_deploys_and_a_broken_index`.

| Planted | The simulator | The test |
|---|---|---|
| A result stands without a look at recent changes | fails within 10 seeds | passed until its runs were made slow |
| A snapshot is taken with a stale index | within 15 | fails |
| Or with runs that no wave has taken | within 10 | not run |
| An errand does not note that the user was read | the first seed | not run |
| Kept listings hear of no change | the first seed | fails |
| An index's errors count as read only by an errand's first run | not run | fails |
| A deploy leaves the results that are away standing | not caught in 60 | passes. `a_result_that_was_away_during_a_deploy_…` holds the errands back until after the deploy, and fails. |
| A kept listing that has become too short is used | within 17 | passed, as a broken index had sent its topics to the lane first. It now breaks the index last, but was not tried on this fault again. |
