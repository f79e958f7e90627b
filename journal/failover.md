# Failing over at peak load

## The problem

At 5,000 events a second, a killed machine or a paused executor cost 2.4 s. At 15,000 the same faults cost 5.5 s
and 12.4 s, and a tenth of events were refused. One stage with no fault at all had collapsed to a median of 3.6 s.

## Method

`tidewell-lab bench tidewell` on 12 cores, with the generator on 4 more. Each second, a script read every node's
`/metrics` and every thread's CPU time. The VM's other 16 cores ran builds and tests throughout, at load averages
of 50 to 80, and shared its disk. **Each figure is one run**, and the same build varied by up to a factor of two. Other
changes to the store and the executor came in between the runs. So the causes below rest on counts, not on times.
Runs before "Giving leases back" had a twentieth of the documents, and the rest a fiftieth or a hundredth.

## Noticing

| Step | Before | Now |
|---|---|---|
| Electing, when a process has ended | 0.9–1.35 s of silence | At the first refused connection. Simulated, 200 seeds: a median of 180 ms against 1,010. |
| Moving leases, when a process has ended | 1 s of silence | The same signal |
| Moving leases, when leader and holder fall silent together | The election, and then 1 s more | Both at once, unless the new leader has heard no executor at all |
| Calls that were sent to the old leader | Their own timeout, 0.7–1.2 s | Sent again as soon as any news names a new one |

A broken connection is not the signal, since a busy node's links break too. A *refused* one is: the kernel accepts
connections for a process that is slow or paused. No timeout was shortened, so a busy machine is suspected no
sooner than before. If the signal is wrong, the other follower refuses its vote, and a lease move costs a cold
cache. Half of the simulator's seeds give it for every broken link.

The benchmark's `kill -9` gives this signal, and a machine that loses power does not. Before the signal existed, one
run at 15,000 a second committed again in 2.5 s, with no refusal. So most of the 5.5 s was not the time to notice. That run had
shared its disk with another benchmark.

## The pause, second by second

At 20,000 a second, four stores and two executors of two handler threads each. The pause begins in second 0.

| Second | Completed | Pending | Leases granted | Busiest handler thread | Spaces of the survivor |
|---|---|---|---|---|---|
| −1 | 19,933 | 260 | 0 | 55% or less | 4,524 |
| 0 | 7,172 | 8,619 | 1,291 | under 50% | 6,030 |
| 1 | 15,943 | 12,913 | 2,485 | 97% | 8,372 |
| 2 | 24,153 | 11,646 | 545 | 97% | 8,475 |
| 4 | 25,931 | 1,479 | 28 | 96% | 8,475 |
| 12 | 19,115 | 989 | 163 | 98% | 8,059 |

We had guessed at leases that move back and forth, and at storms of retries and repairs. There were none: messages
rose by under a third, and opening 3,800 spaces took one second. The trouble was that **leases did not move back**. The resumed
executor stood nearly idle beside a saturated one. Moved leases were too young to move for 30 s, and the rest went
at one in fifty a second, in order of name.

### Giving leases back

A holder now sheds its busiest spaces first, until the load is even, and a lease that a failure moved may move once
more at any age. Under Zipf, a few dozen spaces are half the load, so few caches go cold. Two first attempts fell short:

- A saturated executor reads as 100% busy however far behind it is, and the other, opening new spaces, read as too
  busy to help. The wait for a thread now counts too.
- The heaviest spaces could leave only a holder whose threads were all saturated. In their place went up to 780 light
  ones a second.

Reasoned about and not built: leaving a silent holder its idle leases, which spares about a sixth of the moves, all
of the lightest spaces; and waiting longer before a move, which suits a 2-second pause and no other fault.

### The busiest space

With the load even, the longest wait was still 3.5 to 6.7 s, and all long waits were in the few busiest spaces. The
thread serves spaces in turn, so the backlog is left to them. A space whose events are over half a second old now
gets up to six times as long a turn, if its runs are quick.

That was not the main cause: the longest wait stayed at 4.3 s, with no thread saturated. The counters showed
**withdrawn runs, up from 500 to 7,700 a second**. The busiest space takes 200 direct writes a second. Behind a backlog its waves
are large, so nearly each that went without a [turn](hot-document.md) was lost, and it asked for a turn only after two losses within
100 ms. A space that is far behind now takes a turn for every wave. In the scheduler's test, 12,000 events on a slow network:

| | Runs | Waves refused | Drained in |
|---|---|---|---|
| Before | 18,515 | 13 | 3.2 s |
| After | 15,373 | 0 | 2.5 s |

## Results

All at 20,000 a second. The pauses are on three stores and two executors. Every answer was right.

| Fault | Version | Median before the fault | Commits again | p99 normal | Longest wait | Refused |
|---|---|---|---|---|---|---|
| Pause | Leases go back | 15–22 ms | 3.0 s | 10 s | 6.7 s | 12,525 |
| Pause | The same | 16–20 ms | 2.7 s | 9 s | 3.5 s | 0 |
| Pause | Longer turns | 16–18 ms | 2.6 s | 7 s | 4.3 s | 3,014 |
| Pause | A turn for every wave | 100–140 ms | 3.5 s | never | 5.1 s | 40,288 |
| Pause | The same, from 100 ms behind | 38–82 ms | 2.9 s | 10 s | 5.3 s | 1,237 |
| Machine | A turn for every wave | 65–133 ms | 1.9 s | never | 3.1 s | 35,084 |

**The longest wait of 3 s in a pause was never met in these runs.** In the last three runs the cluster was at or past its capacity before
the fault, with compaction on two or three cores most of the time; the fourth and sixth were already refusing. We did not find out whether
the host or another change caused that. So the turn for every wave is shown only by counts: withdrawn runs peaked at 4,000 and
5,000 a second.

Two things remain. Compaction took three to four cores in most recoveries, and the slow seconds after the backlog had
drained were those. And a dead store's leaderships go to whoever campaigns first: one survivor's thread then ran at 80 to 90%,
and no leadership moved to another until the copies had been repaired, 36 s later.

## The slow seconds after a death

Commits resumed within a second or two, but single seconds of 230 to 630 ms recurred for half a minute. The suspects were the repair, the
catching up, moves of leaders, uneven leaderships and cold caches. We kept every event's space, due time and wait, and laid
them beside each thread's CPU time and the nodes' logs. Four stores and three executors on 12 cores took 15,000 a second. The machine
was busy with other work, so its times are two or three times an idle one's.

| Seconds after the death | p50, ms | p99, ms | Spaces in the slowest 1% | Store threads, % of a core |
|---|---|---|---|---|
| −15 to −2 | 30–93 | 103–387 | 1–32 | 42–66 |
| 3 to 11 | 30–54 | 85–138 | 12–46 | 58–72 |
| 12 to 29, the repair | 87–237 | 320–1,232 | 1–16 | 57–92 |

Cold caches were over in 2 s, and the one move of a leader came within the first. Both guesses were wrong. There were two causes.

### The busiest space multiplied every delay

The slowest 1% were often all in **one space**. It gets a tenth of all events, so the cluster's p99 is about its p90. It also gets 150 direct
writes a second, so most of its waves lost. It then asked for a [turn](hot-document.md) and sent the wave again: three round trips
for one commit, and more of them the slower each was.

Now a wave can ask for the next one's turn. The store commits it, lets the waiting writes through, and holds the next ones, in one step.
A busy space does that for 2 s after each second loss. In the scheduler's tests, in simulated time:

| | Before | After |
|---|---|---|
| 1,000 events and 140 direct writes a second: p50 and p99 | 38, 85 ms | 25, 48 ms |
| Waves refused, of those sent | 151 of 403 | 1 of 468 |
| A backlog of 12,000: runs, and drained in | 15,373; 2.45 s | 12,042; 1.86 s |

A first version asked only if the wave had two runs or more. One small wave then went without, and 44 were still refused. It now goes by the last few waves.
On the cluster, withdrawn runs fell from 540–1,900 a second to about 50, and the p99 before the fault from 103–387 to 56–112 ms.
The price is that such a space's direct writes wait for up to one wave. Reasoned about and not built: the store taking a turn after
every refusal, which would hold writers for a long run's first loss.

### The repair ran on the store's thread, as fast as it could

With that mended, the repair still took single seconds from about 60 ms to 276. The source scanned its rows on the thread that orders
all commits, and the receiver took them at once, just when both had inherited a third more leaderships. After the snapshot, the
leader's appends brought all that had been written meanwhile, 8 MiB at a time.

| Option | |
|---|---|
| Read chunks on a thread of their own | **Built.** It also drops the old buffers that the snapshot has held. |
| The receiver asks for the next chunk by its thread's slack, between 16 and 128 MiB/s | **Built.** Only for copies that no quorum counts on. |
| A learner fetches the log until it is close behind, and only what it gains counts against the pace | **Built.** If a stretch does not shrink by a quarter, appends take over. |
| Pace the leader's appends instead | Not built. A small window also limits a distant follower that keeps up. |
| Put the snapshot into RocksDB as a file | Not built. It would spare the receiver's thread, but every new file spans all keys, so it would still be compacted from the first level. |
| Wait longer before repairing | Not built. It would only move the slow seconds out of the benchmark's sight. |

The three were measured only together.

### On an idle machine

32 AMD EPYC vCPUs, `scripts/measure machine no-fault pause`, a twentieth of the documents. **Each line is one run.** Old is `a2e18a2` and new
is `1622882`, which also has a faster state engine and other changes. Times without a unit are in ms.

| Fault, rate, cores | Version | Commits again | p99 before | Normal in | Worst second after 10 s | Seconds over 50 ms, of those | Three copies |
|---|---|---|---|---|---|---|---|
| Machine, 15,000, 12 | Old | 1.11 s | 51 | 44 s | 548 | 31 of 35 | 42 s |
| Machine, 15,000, 12 | New | 0.59 s | 92 | 1 s | 149 | 7 of 65 | 68 s |
| None, 15,000, 12 | New | | 52 | 0 s | 34 | 0 of 35 | |
| Machine, 25,000, 24 | New | 0.87 s | refusals | never | refusals | 33 of 55 | over 65 s |

- **The new run meets the rule only by its own slow start.** Normal is twice the p99 before, here 184 ms. Against the control's 105 ms, one
  second would have failed, and against 50 ms, seven. The control had seven such seconds too, but in its first 20. We did not trace the 149 ms.
  The column counts seconds by when events were answered.
- The p99 before included events that the fault caught in flight. The benchmark now leaves them out, which can only lower the limit.
- **The price is 26 s more on two copies**: 56 s of copying against 30. Under a lasting peak, large shards take up to four times as long as the senders could manage.
- **At 25,000 the target is missed.** That cluster had already stalled for 6 s before the fault, with waits of 2.8 s and refusals, and stalled again from 39 s after
  it. Between 4 and 25 s after the death, no second was over 42 ms. We did not find the cause of the first stall; all stores shared one disk. A traced run on the busy
  machine showed a limit that more cores do not lift: the three survivors' store threads stood at 70 to 99%, so at this rate four stores have none to spare. A further suspect
  was the brake below, which at that time could be set off by the copy's own slow pace.

Six stores and four executors on 26 cores were tried once at 25,000, on the busy machine and with a fiftieth of the documents. Nothing was refused, the longest wait was 0.92 s, and
there were three copies after 44 s. But the p99 was 142 ms before the fault and 584 in the worst second of the repair, so that run missed too. An idle machine was not tried.

| Pause, rate, cores | Longest wait |
|---|---|
| Old, 15,000, 12 | 2.50 s |
| New, 15,000, 12 | 2.46, 2.39, 2.45 s |
| New, 25,000, 24 | 3.07 s |

A fifth of the posts go to the paused node's own HTTP port, so no design brings the longest wait below 2 s. That is probably why old and new are alike
here: the rest would be that node working off its clients, which we did not trace. We guessed at an overflowing queue of connections, whose
retries come at whole seconds, but the queue is longer than the generator's pool.

The changes to the pause show where the surviving executor is saturated. On the busy machine at 15,000 a second, four spaces waited up to 5.6 s, while no half second's median was over 1.4.
Spaces that were behind had equal turns, and each time that one woke from a load it queued behind a thousand newcomers. Longer turns for longer backlogs gave 2.96 s, at 12,000 a
second, but the busiest spaces still stood until their leases went back. Now a space keeps its rank when it wakes, and longer backlogs come round more often. That last step was
run only on the idle machine. Serving the oldest event first was not built: a space that feeds itself would always be the oldest.

## A shard that outruns its copy

The leader keeps its log for a new copy, but only so much. A shard that wrote more during the snapshot got its copy only when its load fell. Now the
copy is told to hurry at half of that limit. At two thirds, the leader takes half a byte of new work for each byte that the copy asks for, until
that keeps up or stops asking. The first version had no hurrying, and counted entries that the copy already had. Both are shown only in the simulator.

## Elections during a bulk load

A follower whose engine had no buffer left waited in `write`, on the thread that also answers heartbeats. Its own leaders had stopped taking work long before, but other
nodes' had not. Now such a follower stops applying and goes on answering. It holds up to 8 MiB of entries for each group and then takes no more, so
the group slows down only when its quorum does. A leader whose engine stays full for 4.5 s hands over, to a follower whose own has had room for as long. Having leaders slow down for any follower that is behind was not
built, since one slow disk would then set the pace of its shards.

A first version handed over after 1.8 s, to any follower with room, and a simulated test of engines that are full in turn caught it doing so on a stale word.

**The cause is read from the code, and the cure is shown only in the simulator.** Loads of a twenty-fifth of the size, on two cores and with `--memory 256MiB`, did not bring
the elections about. The old version and the new both took 32 s, and both moved a few leaderships in good order. Slow syncs of the log remain a suspect.

## More work when behind

| What | Cost | Now |
|---|---|---|
| Runs lost to direct writes | A fifth of all runs, under overload | As above |
| A waiting client asked again every 500 ms | Two messages and a lookup each time | Once after 500 ms, then every 2 s |
| Clients' connections all taken by slow requests | Even a refusal waits for seconds | See below |
| Nudges to quiet spaces; calls repeated after 700 ms | Not told apart | Unchanged |

The collapse without a fault was not seen again as such. It looked like a run in which the cluster completed only
13,000 of 20,000 a second, probably because another benchmark was on its cores: 14,000 events stood pending and the
generator had no free connection.

## Overload that no space causes

Stores [refuse a space](overload.md) whose own events wait. With the load spread over thousands of spaces, each still gets an
event in, so 9,000 to 17,000 stayed pending and waits stood at 2 to 3 s. The gateway's own rule looked only at its timers.

It now looks at how long requests take, and limits how many each space has under way. `counter --scale 0.4` on two cores,
offered 16,000 a second:

| Rule | Completed | Median of the admitted | Generator |
|---|---|---|---|
| Late timers, and a quota on the rate | 8,489/s | 0.5–3.1 s | Out of connections |
| Waits held at 100 ms | 5,522/s | 90–130 ms | Kept up |

Short queues make small batches: at 100 ms nearly every event had a wave of its own. The limit now aims at 200 ms,
like the stores. Offered 8,000 and then 16,000, the two cores completed 8,750 and 8,340 a second, or 95%, with medians
of 170 to 310 ms and connections to spare. Both stages saturate them, and the first was still draining its warm-up.
Offered 6,000 and then 12,000, they completed 6,527 and 9,415.

On 12 cores, `tidewell` offered 45,000 completed 30,700, 33,700 and 35,000 a second, and 23,100 on the slow occasion below.
Those runs had no warm-up, so the limit came on only near their end, and the generator ran out of connections.

A limit cannot shorten waits that are long without any queue, as on a slow disk. In the unit test, a floor at half the
earlier throughput left such a cluster refusing 60% for good. The limit is now lifted for a minute once it has halved
throughput and no request is quick.

## Memory

Growth of 21 MiB/s was caches filling. With the default 1 GiB, 25 s into a load of 40,000 a second, the fuller nodes
had levelled off at 1,120 to 1,420 MiB. With `--memory 256MiB`, under overload for 100 s with 3,200 clients on each node:

| MiB | Our allocator and the sandbox | RocksDB's allocator | The binary | All | Budget |
|---|---|---|---|---|---|
| A store | 376 | 158 | 28 | 566 | 256 |
| An executor | 413 | | 64 | 482 | 256 |

So the excess is 100 to 400 MiB at either budget. We estimate connections at 64 MiB of it. Four fifths of our allocator's memory
was in huge pages; we did not divide it further. Each node still gained about 1 MiB/s after the executors' caches
were full, and 0.4 MiB/s by the end of 190 s. **That run was too short to show a level.** [Later ones](memory.md) found why it grew.

## A crash found on the way

One restart of a kept folder ended in "memtable 0 has a hole", the panic that earlier runs had met without keeping its
message. The log moves an idle group's entries aside to free old files. If the group later appends more and cuts them all,
and that file is freed too, a restart revives the moved entries, and the next append leaves a gap. The check for
revived entries looked only for too many, not for too few.

## A death at 20,000 a second

Three runs at `72532b2` on an idle machine had worst seconds of 79, 141 and 167 ms, and a control 46. The failover itself is over in
under 5 s. The p99 then stays at its earlier level until 17 to 33 s after the death, and from there rises and falls between about 35 and 170 ms. So what
still misses is the repair, and not the failover. At this load the pace is a poor trade: the p99 is not normal, and three copies were not back after 90 s.

We have not told the copying from the compaction that it causes, or from three stores each applying every write in place of three quarters of them. If it is the
last, no pace can help, and a machine to spare must mean more than one store in four. [It was none of the three.](repair-under-load.md)
