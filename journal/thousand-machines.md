# A thousand machines

The first release never formed on 1,000 machines that started together, and its control group collapsed at about 3,400 nodes. This is the first run
at that size with the new control plane and with one node on each machine. [Another entry](fleet-runs.md#figures-before-040) has the tables and the method.

## The questions for 0.6.0

One machine cannot hold a hundred nodes with a core each, and charges nothing for their packets. These were written down before their machines were started.

| Question | Smallest set-up that answers it |
|---|---|
| 1. With calm placement and one window, do one-core machines hold 150 events a second each? Do they keep every promise through faults, and are they well 30 s after twice that rate? Where does their time go? | A hundred |
| 2. If so, do ten times as many hold 100,000 a second, and keep every promise through faults under load? | A thousand |
| 3. After an overload, repeats kept a few teams saturated. Do they recover if a node is slow to refuse a repeat, or refuses more of them without asking the leader? A refusal's cost there is its packets, which loopback does not charge. | Thirty, the fewest whose generators' repeats can outnumber one team's capacity |
| 4. Thirty missed the limits at 50 a second each, which 0.4.0 had held. Is that the hosts, or the code? | Twelve, with a35585d0 and the new code in turn; and again with the release's own build |

### The hundred

`3ba243d0` with [the probe](where-the-time-goes.md) ran on a hundred one-core machines, with generators on ninety, `--space-rate 50` and `--trial-rate 3`. They settled in 19 s. It is one run each, and times are in ms.
**They now carry 150 a second each and keep every promise through faults. They miss the limits, and do not recover from an overload. So a thousand were not run.**

| Offered to each, for 40 s | Missed | At `b5438b06` | p50 | p99 | Effect p99 | The node's share of the core | The machine's | Writes to nodes, an event |
|---|---|---|---|---|---|---|---|---|
| 50, with cold spaces | 0 | 0.01% | 11 | 96 | 164 | 0.16 | 0.46 | 11.7 |
| 100 | 0 | 1.7% | 15 | 139 | 234 | 0.21 | 0.57 | 5.6 |
| 150 | 0 | 9.7% | 20 | 135 | 209 | 0.23 | 0.64 | 3.9 |

These rows lack seven generators' results, which we failed to fetch. Leaders changed about seven times a minute, where they had changed 950 times.

**Where the time goes.** A machine is saturated at a busy share of about 0.72: its host then counts 98%, with its own work for the machine. So 150 a second is nine tenths of what these machines hold.
An event takes 1,570 µs of the tunnel and its workers, 290 of the generator and 1,510 of the node: 480 on the lane, 310 for Raft, 270 for clients, 210 for the log and 180 for links. The slowest 1% spend 120 of their 184 ms in the node on the lane, which gets what the others leave.
Ticks of 5, 10 and 20 ms had a p99 of 198, 166 and 126, against 148 as it is, at a p50 of 23, 21, 26 and 20. Nodes led 37 to 249 events a second, by the spaces' popularity.
The node is under half of the cost, so even a free one would not bring the machine to a third of its capacity, where a p99 of 50 might be had.

**Faults,** at 100 a second for 170 s. The report counts this run as valid: 435 of 1.7 million events missed, and the recorded clients' 42,441 posts broke no promise.

| Fault | Longest wait, s | At `b5438b06` | Three copies again after, s |
|---|---|---|---|
| Four kills, and two pauses of 2 s | 2.2 | 4.2 | 15 at most |
| Two machines are cut off for 20 s | 1.6 | 6.9 | 34 |
| A machine loses power for 4 s | 1.0 | 7.8 | 16 |
| The first seed is cut off for good | 1.7 | 6.5 | 30 |

**Overload.** Offered 300 each for 62 s, the machines refused 31%. Half a minute later, back at 150, the median was 34 but 2.8% still missed, and 46 generators gave a post up after two minutes of 429.
Most machines were well within seconds. Two or three teams were not: about 1,500 refused posts were still being repeated at them, twice a second each, since the generator does not heed `Retry-After`.
Each of their nodes had 1,400 to 3,000 open files and got a sixth of its core. A refusal costs such a machine nearly as many packets as an event, so they finished only tens of events a second.

### Slow refusals

The commit "Trial: refuse a repeated post slowly" holds the refusal of a repeat for as long as that post has been trying, between 1 and 4 s. It also lets a node refuse without asking the leader from 75 refusals a second on, in place of 300.
Delay is the only hold that a node has on a client which waits for each answer. Two clusters of thirty ran side by side, one with the trial and one without, in stages of 25 s. It is one run each, and every answer was right.

| Missed, % | 150 a second | 300 | 300 | 150 | 150 | 150 |
|---|---|---|---|---|---|---|
| As it is | 0 | 11 | 22 | 8.9 | 8.2 | 6.9 |
| With the trial | 0.6 | 15 | 10 | 5.0 | 6.3 | 4.3 |

**It is no cure, so it was removed.** We had blamed the cost of refusing, and the larger term is the generator's method. It repeats every refused post once its stage has ended, beside the next stage's load.
Those were 74,000 and 57,000 posts, and they belong to the very teams that had no time to spare. So these teams stay overloaded with real work until the backlog is done, and a repeat goes before a new post of its space.
The machines were 0.65 busy on average, and the busiest 0.77, which is saturated. A run whose clients give up would show whether the cluster itself recovers. It is another workload, and was not made.

### Beside a35585d0

Twelve one-core machines ran a new cluster of each version twice, in turn, with nine generators and stages of 22 s. The new build was `fccc41ce` without link-time optimisation. The rows at 50 are of the second stage, with warm spaces.

| Events a second for each | Version | p50 | p99 | The node's share of the core | Writes to nodes, an event |
|---|---|---|---|---|---|
| 50 | a35585d0 | 6.3, 5.8 | 29, 28 | 0.16, 0.15 | 5.8 |
| | New | 11.0, 8.2 | 53, 201 | 0.21, 0.20 | 5.1 |
| 150 | a35585d0 | 12.8, 12.8 | 58, 76 | 0.26, 0.29 | 3.3 |
| | New | 15.4, 14.3 | 92, 143 | 0.32, 0.32 | 2.5 |

That build took about 0.04 of a core more at either rate. **We concluded that the new code was the slower one on one core, and that was wrong:** see the release's own build below.
In the last run one machine was so slow that it was relieved of shards, so that run's tail says little.

Three local nodes of one core showed the same at 50 a second each: 186 ms of CPU time a second against 155, though with a lower p99, of 7 against 9 ms.

| Thread | ms a second, a35585d0 | New | Wakings a second, a35585d0 | New |
|---|---|---|---|---|
| The lane | 48 | 60 | 181 | 271 |
| Raft | 40 | 52 | 422 | 452 |
| Sockets, which are now two threads | 42 | 50 | 434 | 505 |
| The log | 20 | 19 | 268 | 269 |

The profile is flat: no function of ours has half a percent, and each waking finds cold caches. The lane wakes half again as often, and each of Raft's wakings looks at four times as many copies.
The rests, the gathering and the leader's late sync, which [pay at thousands of events a second](costs-follow-load.md), probably make the longer median. They were not switched off one by one here.

The release's own build, `f48ee1a1` with link-time optimisation and a fresh profile, then ran three times in turn with a35585d0 on twelve other machines.

| Events a second for each | Version | p50 | p99 | The node's share of the core |
|---|---|---|---|---|
| 50 | a35585d0 | 13.1, 10.0, 7.8 | 60, 102, 34 | 0.22, 0.18, 0.17 |
| | 0.6.0 | 7.7, 11.8, 7.6 | 49, 80, 184 | 0.14, 0.14, 0.14 |
| 150 | a35585d0 | 17.9, 21.5, 14.6 | 80, 377, 63 | 0.27, 0.29, 0.27 |
| | 0.6.0 | 15.1, 16.9, 15.4 | 127, 143, 201 | 0.23, 0.23, 0.23 |

It takes a sixth less CPU time than a35585d0. So where every waking finds cold caches, the layout of the code seems to be worth far more than the 12% that it gains on a busy node, and a build without it misleads.
The tails vary fivefold from run to run. The new code had the longer one in seven of the ten pairs of both tables, which is too few to tell.

## The curve

| One-core virtual machines | 10 | 100 | 1,000 |
|---|---|---|---|
| Seconds to settle | 7 | 12 | 35; 68 with four nodes on each |
| Highest rate tried that was within the limits, for each machine | 100 | 50 | none; 50 was the lowest |
| Commit p99 at 50 and at 100, ms | 32, 37 | 30, 98 | 107, 467 |
| The node's share of a core at 100 | 0.21 | | 0.22 |
| The machine's busy share at 50 and at 100 | 0.41, 0.51 | 0.37, 0.52 | 0.49, 0.63 |
| Most open files of a node at 100 | 234 | 429 | 2,399 |

The control plane is no longer the limit: its machines were well below the mean of the 1,000. A node's cost for an event does not grow with the fleet either.
The tail does, and so does what the machine spends outside the node.

## Bottlenecks

1. **The machine's own overhead.** At 100 events a second a node uses 0.21 of a core and the generator 0.03, while the machine is 0.51 busy. The rest
   is mostly the kernel and the network's tunnel. Under any overload the node gets no more than 0.3, which is 300 events a second on 10 machines. So 300 within
   the limits is out of reach on these machines, unless an event takes far fewer packets.
2. **The slowest machines.** At 50 a second the busiest of 10 is 0.57 busy, of 100 0.59, and of 1,000 0.76, which is saturated. A p99 needs only one machine
   in a hundred to be so. The network of the 1,000 also delays the first packet to a peer that has been idle for half a minute, which the smaller ones did not.
3. **Moves of leaderships.** Ten machines moved 19 in 196 s, among 24 shards. At 150 a second, one was followed by four seconds in which the longest wait rose to 3.7 s and
   111 events were missed. The next rate, 200, had a p99 of 84 ms and no miss. Cold caches at the new leader are the likely cause; it was not traced.
4. **Connections after an overload,** below.

## An overload that outlasted its load

The 1,000 were offered 200 events a second each for a minute. Ten and a hundred machines had recovered from 450. These did not:

| After the load ended | |
|---|---|
| 37 s and 79 s | 67 shards lacked a copy, both times. The faults that were planned for the next run began at 76 s. |
| 130 s | Five running machines were reported down. |
| 155 to 205 s | 18 machines were saturated, while the mean was 0.28. |
| In the end | 592 generators had given up on a post after 120 s, and 208 were still waiting or checking. |

One of the five had 4,084 sockets on its peer port that the other side had already closed, against a listen backlog of 4,096, and only 28 live ones.
The accepting loop takes one socket and then yields. The likely cycle is that a saturated node falls more than a handshake's 3 s behind, then accepts only
sockets whose peers have given up, and those peers dial again. The pacing of strangers does not help, since a node exempts every address that it has dialled.
Two others of the five had no such queue when they were looked at, but 500 and 1,218 clients' connections, so clients' retries may hold a node down as well.
The tunnel was saturated with them, and its part is unknown. None of this has been reproduced or fixed yet.

Into that fleet went a power loss of ten machines, and the destruction of three, the controller's and another seed's among them. A new controller took over.
Then all lost power, and 30 s after the first node started again every shard had three copies. 663 generators then ran recorded clients briefly, and no promise was broken.

## Mistakes of method

- The overloading rate came before the faults, and took away the load that they were to be timed under. It belongs last.
- A generator keeps a rate's figures in memory until the rate ends. Power loss of all needs a load of its own, or the earlier faults' times are lost.
- `fleet wait` first heard from the control group after 20 s with one seed dead, and after 40 s with two, when another client had its answer after 15 s.

## Earlier figures

These are from the first release's design, with separate stores and executors, on the same kind of virtual machines. All but the first table's builds lacked link-time optimisation.

### Scaling

Each machine has two stores, two executors, 90 spaces and a generator. Rates are events a second for each machine, and so
for each core.

Machines differ and drift, so one set of 100 ran four passes at `15a7e91`, each on fresh clusters: as ten clusters of 10, twice as one,
and as tens again. The load was `--rate 100,100,100,80,64,51,41,33,26,250,400 --warm-up 4s --duration 20s --trial-rate 0 --space-rate 50`,
with the first two rates as warm-up. The ten clusters' results are merged as one cluster's would be. The rate within the limits is
interpolated between two of the rates.

| | Tens, first pass | last pass | both | One of 100, second pass | third pass | both | Ratio |
|---|---|---|---|---|---|---|---|
| Highest rate within the latency limits | 66 | 46 | 52 | 45 | none | 26 | **51%** |
| Most completed, far outside them | 294 | 218 | 255 | 169 | 160 | 164 | **64%** |
| Commit p50 and p99 at 26, ms | 9, 25 | 11, 32 | 10, 29 | 11, 35 | 11, 72 | 11, 47 | |
| at 51 | 9, 33 | 13, 58 | 11, 48 | 12, 68 | 12, 125 | 12, 92 | |
| Busy share of a machine at 51 | 0.47 | 0.57 | | 0.54 | 0.55 | | |
| The busiest of the 100 over their mean, at 26 | 1.66 | 1.41 | | **1.77** | **1.89** | | |
| at 51 | 1.37 | 1.34 | | 1.40 | 1.46 | | |
| at 100 | 1.21 | 1.11 | | 1.13 | 1.08 | | |

An event costs about as much CPU in either size. The hundred have a longer tail, and bear overload worse: offered 250 and 400, their links
timed out, nearly every shard lacked a copy for a while, and some events waited over a minute. [Fleet runs](fleet-runs.md#four-passes) has the causes that are known.

An earlier run at `f2a151d` had all three sizes side by side on other machines, for 25 s at each rate. 30 ran twice.

| Machines | 10 | 30 | 100 |
|---|---|---|---|
| Highest rate within the latency limits | 50 | 30, once of twice | 30, once of twice |
| Commit p99 at 25, ms | 25 | 44 | 40 |
| at 30 | 31, 29 | 37, 64 | 50, 49 |
| at 50 | 38 | 107 | 109 |
| at 100 | 229 | 1,016 | 483 |
| The busiest machine over the mean at 25 | 1.12 | 1.81 | 1.55 |
| at 30 | 1.22, 1.23 | 1.38, 1.52 | 1.45, 1.40 |
| at 50 | 1.21 | 1.52 | 1.42 |
| at 100 | 1.08 | 1.14 | 1.10 |
| Most completed of up to 200 | 199 | 199 | 168 |

A hundred machines settle on 384 shards in 15 to 19 s, and no node passed 490 MiB in any of these runs.

### Faults

One run on 100 machines at `dcb30f3`: 3,000 events a second for 290 s, with `--trial-rate 3` and ten generators on machines of their own.
No promise was broken, and no node ended unless it was killed. Times are read from `--timeline`, and counted from the fault.

| Fault | Served again within | Three copies after |
|---|---|---|
| A machine's programs paused for 2 s | 2.1 s | 4 s |
| Power loss of one machine, started 5 s later | 1.7 s | 9 s |
| One machine cut off for 10 s | 3.0 s | 12 s |
| One disk held to 20 operations a second for 12 s | 1.3 s | 13 s |
| Three nodes killed and six paused within 10 s | 2.1 s | 12 s |
| A machine destroyed | 2.3 s | 18 s |
| The first seed's machine destroyed | 3.2 s | 22 s |
| Then power loss of all, started 3 s later | The full rate after 9 s; the longest wait was 21 s | 18 s |

### Five machines

`bench tidewell --url … --doc-scale 0.02 --warm-up 5s --duration 15s` at `02b292e`, on three stores of two cores and two executors
of three, with `--memory 2GiB` and a generator on a sixth machine. The round trip was 1.8 to 3.6 ms: this
network gave machines of this size none of 1 ms, in a second try either. One run each; the cells are commit p50 and p99 in ms.

| Mean `fdatasync` | 1,000/s | 2,000/s | 4,000/s | 6,000/s | 8,000/s |
|---|---|---|---|---|---|
| 0.4 ms, no cap | 16, 41 | 22, 54 | 29, 67 | 37, 165 | 69, 167 |
| 1.9 ms, capped at 1,000 operations a second | 42, 116 | 41, 101 | 46, 147 | 62, 169 | 103, 1,851; 429 missed |

Only the first cell is within the limits. An event crosses the network ten times, so its median is about 16 ms before any
load. At 4,000/s a store's machine is about three quarters busy, and the tunnel and the kernel take as much of it as the store.
Syncs were timed back to back before each run. A cap lets most through in 0.4 ms and holds a few for 50 to 90 ms, so it is
harsher than an even 2 ms.
