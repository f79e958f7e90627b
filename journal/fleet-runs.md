# Measuring a fleet

## The problem

A run on 1,000 one-core machines has to offer 500,000 events a second, check every answer, and show what faults
cost. Machine time is dear, machines may be lost with their files, only some tens of kilobytes can be collected from
each, and commands reach them up to half a minute apart.

## Where the generators run

| Option | For | Against |
|---|---|---|
| A few large machines of their own | Their records outlive every fault. | They count against the 1,000, and all client traffic goes through a few network links. |
| On every server | No extra machine. | A lost machine takes a record with it, and its spaces go unchecked. |
| On most servers, with machines lost only among the rest | Both. | Generators use the servers' cores. |

These were reasoned about, and the command allows all three. The manual describes the last. It is sound because a
generator's spaces lie wherever their hashes fall, so the machines without a generator hold checked spaces like any
other. The generators' CPU is reported, and is included in the figure per core.

We did not choose space names that hash to the generator's own machine. It would spare each post a trip over the
network, which no real client is spared.

## Where a client sends

`bench` posts to each node in turn. With 4,000 nodes, that would connect every generator to every node and every
node to all 2,000 stores, and add a hop that carries one message at a time. This was reasoned, not run. Fleet clients
go to the leader that the space's status names, so a generator of 90 spaces talks to at most 90 stores while nothing
fails. The recorded clients still go through other nodes, which keeps forwarding under test.

Such a client also has to notice a silent leader. With the benchmark's 30 seconds for one attempt, the time to serve
again would have measured the client. It now gives up after two seconds.

## One ranking, not one for each generator

The first plan gave each generator a Zipf distribution over its own 90 spaces. By arithmetic its busiest space then gets
about 95 of 500 events a second, every generator has one, and the cap never applies: a far more even load than one
service of 90,000 spaces has. Now the generators deal out a single capped ranking, and so have different rates.
Their sources differ too, up to the workload's 5,000. Otherwise the whole fleet would have run the same 50.

## Finding faults afterwards

Faults come from outside, at times that no machine is told. The report therefore groups signs: long waits, misses, gaps
in a machine's logbook, and the cluster's status. The waits come first, because the control group of a large fleet
hears from each node only every few seconds.

## What rehearsals showed

On loopback, with a release build, on a 32-core machine whose load average was above 100 from other work. The times
are inflated by that, and the counts are lowered, since waiting makes batches.

| Rehearsal | Found |
|---|---|
| 40 machines, 160 nodes, `--memory 200MiB` | From 6 shards to 192 in 28 s. At most 163 MiB and 897 open files in one node. Every answer right. |
| 6 machines of 90 spaces, 300 events/s each | 1.6 ms of CPU, 10.3 messages, 7.4 socket writes and 20 context switches for each event. At most 242 MiB in one node. |

Of those 1.6 ms, the socket threads took 38%, the stores' cores 21%, the log's writes 19% and the handlers 18%. We had
expected memory or connections to be the first limit. It is the cost of an event that shares no batch: a shard of such
a fleet sees about a hundred events a second.

## Real machines

One-core virtual machines with 4 GiB, whose network is a tunnel that runs on that same core. Their processors differ by
up to a factor of two. Figures are single runs unless said otherwise. [A later entry](thousand-machines.md#earlier-figures) has the
final tables.

![Throughput and p99 against the number of machines](fleet-scaling.svg)

Grey dots are runs before shards were placed in teams, blue ones after, and green ones the [four passes](#four-passes). The 30 machines were offered no more than 200, and the
dashed line is 80% of the mean of the blue dots at ten. The median hardly moves with size: 10 to 12 ms
at 25 events a second. The tail does, presumably because a larger fleet has a slower worst machine.

### Packets and syncs, not handlers

The first run, on ten machines with the generator on an eleventh, was saturated at 100 events a second for each. The
nodes had 0.37 of each core. At 100 a second, one machine spent it like this:

| Part | Share of the core |
|---|---|
| The tunnel, and the kernel's workers for it and for the disk | 38% |
| Taken by the host | 9%, and up to 22% under more load |
| Stores: sockets, core, log | 11%, 9%, 5% |
| Executors: handlers, sockets | 7%, 4% |

An event makes a little over three log entries, counting its effects, by reasoning. A shard here sees some twenty
events a second, so no two share one, and each entry took four packets and three syncs. We counted about 18 socket
writes for each event. With no load at all, heartbeats and probes took a fifth of the core.

Later code on loopback, with data in memory and half a core for each of eight "machines" of 30 spaces, completed 900 events a
second for each, at a p99 of 350 ms. That is about ten times as much for each core, so neither figure predicts the other.

### Attempts

Three groups of ten machines ran side by side and changed variants between runs, because the groups differed more than some
variants did. Each figure is 11 s, with the generator on a machine of its own.

| Variant | Busy at 50/s | At 200/s: commit p50, ms | Missed |
|---|---|---|---|
| As it was, on two groups | 0.61–0.65 | 176, 193 | 9%, 12% |
| `SCHED_BATCH` | 0.60–0.64 | 156 | 5% |
| That, two entries in flight, and the spare follower's appends waiting 40 ms | 0.55–0.57 | 129 | none |
| That, and one round of entries in 10 ms, in step on all machines | 0.59–0.60 | 68 | none |
| The same with 20 ms and one entry in flight | 0.55 | 123 | none |

**The spare follower was kept**, with 20 ms. A commit needs one follower, so what goes to the other waits for company.
It is done to the envelopes and not in Raft, to which it is only a slow network. Whichever disk stalls, one write waits
those 20 ms and the roles change. It was not measured without the other changes of its row. Neither `SCHED_BATCH` nor
fewer entries in flight was kept: the first did little, and stores now take calls in rounds.

**A gap that follows the scarcity of cores was built and dropped.** A fixed 10 ms would triple an idle cluster's latency,
so a store read its thread's mean wait for a core from the kernel, and kept 16 such waits between rounds, at most 15 ms.
Saturated machines wait 0.3 to 6 ms, and twelve busy cores mostly 0.05 to 0.25. With the generators on the servers:

| Group | At 150/s: p50 and p99 without, ms | With | At 250/s: completed for each machine without | With |
|---|---|---|---|---|
| First | 94, 2,163 | 131, 1,114 | 203 | 165 |
| Second | 139, 2,621 | 148, 705 | 181 | 194 |

A shorter tail far outside the limits, and no more throughput, did not pay for a rule that acts on every busy cluster.
Unlike the fixed gap, it was not in step across machines, which may be the difference.

### What else was met

| Bottleneck | How it showed | Done |
|---|---|---|
| The measurement | Timing five effects a second meant, by estimate, as many reads as a machine had events. | One a second. |
| A follower one beat behind counted as a missing copy | Up to 15 of 48 shards at 200/s, with no fault. | It must now lag for 0.9 s. |
| A new leader has not yet heard its followers | Each change of leader shows as a missing copy for up to a second. Light shards need no rest, so 192 of them saw such a blip every few seconds under steady load. The report then joins separate faults into one incident. | The last leader's word counts for a second. Light shards rest too. |
| One saturated machine | Its spaces' waits grew to over a minute while the median stayed under 200 ms. Placement counts requests and takes all stores to be equally strong, so nothing relieves a slow machine. | [Placement by strain](placement.md#strain), unless all are saturated. |
| Late generators | A generator waits for one rate's last answers, and so begins the next late. In one run 81 of 97 were, and that rate showed 45 a second. | Such rates are marked. |
| A destroyed machine among the clients' fixed nodes | A repeated request waits 30 s for it, and the recorded clients go to it in turn. Their final reading was still going after three minutes, and ended within a minute once a route made that address fail at once. | They give up on a machine that acknowledges nothing for 2 s, and pass it over. |

### Wrong guesses

- That loopback's 1.6 ms of CPU for an event put 500 a second in doubt by a little. These machines need about 5 ms when
  saturated, and 16 ms within the latency limits.
- That the busiest spaces explained the loss at 100 machines. The cap of 250 events a second was meant as a quarter of a
  core, and is more than a whole one here. A cap of 50 took the busiest machine from 1.87 times the mean to 1.61, and p99
  from 78 to 56 ms, but left the most completed no higher.
- That fewer packets would free as much CPU. With a third to a half fewer from the stores, the machines were as busy
  at 150/s: a saturated machine makes smaller batches until its time is used up, and only latency shows the gain.

## The second series

We counted packets by socket, and CPU time by thread, on every machine. A packet or a sync costs these machines about
0.3 ms, counting both ends. A third of the packets were bare ACKs.

| Step | Machines | Result |
|---|---|---|
| [Teams](placement.md#teams), no probes of distant executors, leases that follow their leader | 10 beside 10 | At 50/s, busy 0.56 → 0.54 and p99 53 → 47 ms; at 75/s, p50 27 → 17 ms. The two groups' processors may differ by as much. |
| The same | 100 | 990 packets a second from a machine at 40/s, and 2,600 from the controller's. Each answer to a report waited for its own round of heartbeats in the control group. No rate was within the limits. |
| The controller's answers gather; executors report half as often; a reply needs no sign of life; low loads move nothing | 100 | 830 packets, and 1,540 from the controller's machine. Within the limits at 30/s. The same CPU for an event as on ten machines. |
| Strain must last 20 s; ACKs wait for a message; other gains of the same days | 100 | The busiest machine at 30/s: 1.76 → 1.40 to 1.45 times the mean. Most completed: 157 → 168. |

**Teams gained less than we expected.** They removed heartbeats. But at 50 events a second a store makes some 80 entries a second,
which seldom meet, so each still took 3.5 packets and three syncs.

**The ratio of 91% that we first computed was wrong.** It set the most that 100 machines completed against a rate at which ten were not yet at
their most. One cluster of ten went on to 279, by making larger batches. At 150/s, a machine among 100 had 280 client connections in use against 88,
and 173 from its executors to stores against 16, so less of its traffic can share a packet. Beyond its limit, clients give up after 2 s,
connect again and repeat, and throughput falls.

**On five machines, longer rounds did not help.** A store there made 1,000 syncs and 5,000 packets a second at 4,000 events a second, so
we tried ten times the gap between rounds, on a second set of machines. The median rose from 35 to 43 ms and p99 from 74 to 94.
The latency is that of five round trips of 2 to 3 ms, two syncs, and the wait for the space's previous wave.

A few events in 100,000 miss in a steady cluster and succeed when repeated. [The third series](#the-third-series) found out why.

### The same machines as ten clusters and as one

Single clusters of ten held 30 to 50 events a second within the limits, so no one of them could be the measure of 100. Two sets of
100 machines therefore ran both ways, and then again with one suspect removed. Each cell is a single run: ten clusters merged, then one of 100.

| Load | Set | p99 at 30/s, ms | p99 at 50/s | Busiest over mean at 30/s | Most completed |
|---|---|---|---|---|---|
| As usual | First | 49, 56 | 92, 188 | 1.46, 1.60 | 186, 151 (81%) |
| As usual | Second | 68, 94 | 121, 193 | 1.46, 1.63 | 195, 144 (74%) |
| All spaces equally popular | First | 48, 65 | 135, 176 | 1.35, 1.49 | 188, 165 (88%) |
| Clients that wait 30 s and not 2 | Second | 50, 68 | 143, 197 | 1.43, 1.50 | 226, 175 (77%) |

In the first two rows, a profiler ran on every machine for 8 s at 40/s and at one high rate.

| Suspect | Verdict |
|---|---|
| The luck of the draw | Much of the gap. Twenty clusters of ten completed 166 to 261 at their best, and only eight held 30/s. The one that held 50/s was a good one, and so was the one that completed 279. |
| Work that grows with the fleet | Not at low rates. At 40/s a machine sent 790 packets a second in a cluster of 100, and 786 in one of ten. |
| Hot spaces | A part. Without them, 100 machines completed 9% more and ten no more, and the busiest machine was just within 1.5. The tail stayed. |
| Impatient clients | They cost both sizes about a sixth of their most, and leave the ratio. |
| The slowest processor | Not shown. A short loop took 0.55 s on most machines and up to 1.8 s, but the cluster with the slowest did not have the longest tail. |
| The size of teams | Not varied. |

What remains is a p99 that is 1.15 to 2 times as long at the same CPU. Our guess, which no run tested, is first use: the warm-up rate's p99 was 2 to 6 s on
100 machines and 0.2 s on ten. A machine among 100 keeps opening connections to stores that it seldom calls, and meets ten times as many sources. Runs of a few minutes
may not outlast that. At saturation, one machine that falls behind holds up effects and generators everywhere, and not in a tenth of the fleet.

## The third series

Each machine noted its threads' CPU time, its packets and its nodes' metrics around each rate. The machines were less alike than ever:
one set of ten held 200 events a second within the limits, and an hour later ten clusters held 46 to 66.

| Run | Code and client | Result |
|---|---|---|
| 10 machines | As before | Within the limits at 200/s. 609 completed of 600 offered, but 311 of 800, with 600 new connections a second on each machine. |
| 40 as tens, then as one | A client that gives up only on silence | Tens: p99 of 40 and 70 ms at 100/s, and 403 at most. As one: no rate down to 70/s within the limits, and 218 at most. Offered 400, it completed 165 and took two minutes to recover. The run does not count: its time ran out before one generator's checks ended. |
| 10, one of them given two busy loops | Quicker relief, and a bound on requests under way | That machine went from six leaderships to none in about 40 s, and p99 at 80/s from 209 to 57 ms. It was 205 at the next rate, with all machines busier. Offered 400 and 700, they completed 282 and 323. |
| The same 10 through a pause, power loss, a partition, kills and a destroyed machine | The same | Served again within 3.1 s. No promise broken. |

| Found | Done |
|---|---|
| The rare misses. A node closed a connection after 100 s of rest, but first drained it for 2 s without saying so. A request in that time was read and dropped. Six such misses came just as the client's first connections reached that age. | The node ends its side first. The lab's client keeps a connection for 90 s. |
| A generator waited for one rate's last answers. In a fleet, one slow machine made all generators late. | Rates start on time. |
| The client gave up on any request after 2 s, and had no bound. | It gives up only on a node that answers nothing, and has at most 256 under way for each server. |
| One machine of 40 was saturated by 90 runs a second, and stayed so for minutes. Relief needed 20 s of strain without a dip, and the rest between two rates was a dip. | [Quicker relief](placement.md#strain). |
| A machine that had been slow led nothing long after, while the others were saturated. | Its handicap falls fast when it has ample room. |

A fixed gap between a store's rounds was tried again, on the tens. At 150/s, gaps of 4 and 8 ms saved 9% and 15% of the packets and gave a p99
of 115 and 164 ms against 311. At 220/s they gave 3,801 and 852 against 1,147. That is within the noise of which spaces are popular, so nothing was kept.

### Four passes

The method was fixed before the machines were started. Tens, one, one, tens, so that a steady drift cancels. The figure is the highest rate
within the latency limits, with the histograms of both passes added, and the spread is that of the hundred at that rate. Earlier series had compared the
most completed, since hardly any rate was within the limits. [A later entry](thousand-machines.md#scaling) has the table: **51%, and 1.83 times the mean.** The most completed
gives 64%, against 74% and 81% in the second series: on these machines and with this client, both sizes completed more, and the tens gained most.

![Commit p99 and events completed in the four passes](fleet-passes.svg)

| Question | Answer |
|---|---|
| Does an event cost more in a larger cluster? | Hardly. At 51/s a machine sent 834 and 861 packets a second among ten, and 891 and 904 among 100. The difference is about that in delayed ACKs. Idle time was 50%, 44%, 42% and 41% in the order of the passes. |
| Did the machines drift? | Yes, and not steadily. The same tens held 66/s and, 20 minutes later, 46. After the first two passes we took a tenth more CPU in every thread for the cost of size. The last pass had it too. The first pass of 100 held 45. |
| Is the tail first use? | Only at the start. After a minute, a machine among 100 opened one connection a second, and the third pass had a p99 of 336 ms at 33/s, three minutes in. |
| Is the busiest machine the controller's? | Not established. It was a different one at most rates. Those that we looked at sent up to twice the mean of packets, or paid more for each. |
| What spoiled the third pass? | Single saturated machines. One led seven shards against a mean of 3.8, and was still saturated a minute later, with three. So relief also heaps leaderships on machines that look strong, and is slow beside a popularity that changes each minute. Its effect on the ratio was not measured. |
| Why does overload cost the hundred more? | At 250/s, each of their machines lost 3.5 to 5 links a second to the one-second limit on silence, and the tens almost none. A machine has 720 links there against 90, and each loss means a handshake and repeats. Which comes first, the losses or the waits, is not known. |
| Anything else that only the hundred do? | They made about 250 new copies during the seven falling rates, and the tens 51. Afterwards we found that [copies can circle](placement.md#copies-that-circled) from about 45 stores on. How much of the tail that explains was not measured. |

The first rate of the second pass began late, and is warm-up. The run on 1,000 machines was not made, since 100 do not meet the goal.

### What would close the gap

None of this was built or run.

- The four passes again, with copies that no longer circle.
- A limit on silence that grows while both machines are saturated, so that overload does not break links.
- A reply that names the leader. After a move, clients go through the old one for up to 15 s, and its relief comes that much later.
- One entry for an event in place of two, by running the handler while its acceptance is still being replicated.
- Holding the spare follower's appends until the next heartbeat, unless the other is late. By arithmetic it saves 8% at 40/s.
- Clients that keep one connection to a store for many requests. HTTP made a third of the packets at 150/s.
- A measure of strain that still tells machines apart when all are saturated.

## Figures before 0.4.0

These were in the manual until [the runs of 0.4.0](service-on-machines.md) replaced them.

Taken in release builds, one run each, on one-core AMD EPYC virtual machines with 4 GiB and a round trip of 2 ms or more.
**Their network is a tunnel that runs on the same core.** With the host's share it leaves the nodes about a third of the core, so a
machine is saturated when it is about 0.75 busy. Speeds differ by a factor of two between machines. Every answer that was checked was right.

### Forming

Seconds from the start of all nodes until `fleet wait` finds every node up, every copy in place and nothing changing.

| Machines | Nodes on each | Shards | Started together | After power loss of all |
|---|---|---|---|---|
| 10 | one | 24 | 7 | |
| 100 | one | 192 | 12 | at most 22, with one machine destroyed |
| 1,000 | one | 3,072 | 35 | all copies back after 30, with three machines destroyed |
| 1,000 | two stores, two executors | 6,144 | 68 | 28, idle and with 90,000 spaces |

### Scaling

Each machine has one node and 90 spaces, and nine in ten have a generator, with `--trial-rate 0`. The 10 and the 100 ran side by side at `c3826dd`,
for 20 s at each rate. The 1,000 ran at `c19f61d`, for 60 s. Cells are commit p50 and p99 in ms; bold ones are within the limits.

| Events a second for each machine | 10 machines | 100 | 1,000 |
|---|---|---|---|
| 50 | **9, 32** | **8, 30** | 12, 107 |
| 100 | **12, 37** for two minutes | 13, 98 | 19, 467; 0.4% missed |
| 140 | 13, 56 for two minutes | | |
| 150 | 16, 2,097; 0.4% missed | 16, 262; 0.03% missed | |
| 200 | 17, 84 | 25, 2,032; 0.7% missed | overloaded |
| Most completed, in all | 3,016/s | 26,541/s | 99,687/s |
| The busiest machine over the mean, at 50 and 100 | 1.36, 1.23 | 1.59, 1.47 | 1.54, 1.24 |
| The control group's busiest over the mean | 1.22, 1.12 | 1.40, 0.94 | 0.59, 0.62 |

**The goals of 300 a second on each of 10 machines, 80% of that on 100, and 200,000 a second on 1,000 are not met.**

**The 1,000 did not recover from the overload.** Three minutes after it, 18 machines were still saturated, and most generators had a post that no node
would answer. A restart of all nodes ended that. Only 100 of the 900 generators finished their checks, so the last column is no valid run.
[The cause](bugs/a-saturated-node-never-regained-its-links.md) has been mended in tests of 300 links, and not tried on 1,000 machines.
A related hang remains: a [simulated](../docs/simulator.md) fleet that is offered all it can do stays short of copies after a fault while that load lasts. At three quarters of it they come back.

With two stores and two executors on each of 1,000 machines, 50,000 a second were offered and 41,679 completed. The p50 was 26 ms, 3.1% were missed, and most
generators began late. The busiest machine was at 1.26 times the mean and the control group's busiest at 0.35. All answers were checked.

### A node's costs

Taken with `fleet rehearse --trial-rate 0 --space-rate 50 --doc-scale 0.005` on eight cores of one machine, with the data in memory, one run each. The 10 and the 100 had `--spaces 30`.
The run of 100 was cut short before its checks, and is read from its logbooks. The 30 were at rest just after a load.

| Nodes | 10 | 30 | 100 |
|---|---|---|---|
| At rest: socket writes a second; cores | 45; 0.019 | 58; 0.030 | 39; 0.014 |
| At 10 posts a second each: writes for a post; cores | 9.3; 0.065 | 11.3; 0.066 | 9.8; 0.054 |
| Links at that rate | 10 | 28 | 47, and rising |

Links grow with the fleet, since effects go straight to their targets' leaders. One that is unused for two minutes closes.

### Faults

On 100 machines at `c3826dd`, under 5,000 events a second and `--trial-rate 3`: two nodes were killed, a machine was paused, one lost power, the controller's,
which was a seed, was destroyed, and then all lost power. All 90 generators' histories kept every promise. That run has no waiting times, since its generators
lost power too. On 1,000 machines no fault has been checked or timed under load. [Times from an earlier design](thousand-machines.md#faults) are in the journal.

## The method in full

[The manual](../docs/fleet.md#running-it) has the commands.

`load` may be repeated on the same cluster with a new `START`. Each rate takes its warm-up, its duration and
three seconds of rest, and does not wait for the last answers of the one before. A generator that is late shortens its warm-up first, and beyond that is reported as late.

Generators may run on the servers or on machines of their own. Destroy only machines without one. That hides nothing: spaces are placed by the hash of their name,
so every machine holds spaces of all sorts of generators. Each generator also has fixed nodes on four neighbouring machines,
the first generator on the first four. A machine that acknowledges nothing for 2 s is passed over for ten.

A generator writes each request of its recorded clients to `--dir` before it sends it. If it is killed, run the same `load` command again once
the cluster is back: it then only checks that history against the promises. The answers to its measured load are lost with it, and
the report says so. The history is not synced, so a fault must not drop what was written to that folder.

| Command | Flag | Default | Meaning |
|---|---|---|---|
| all that take `--hosts` | `--hosts HOST[:PORT]…` | port 7400 | Two ports for each node, from that one up. A host that is given by name listens on all its addresses. The first three are the seeds. |
| | `--stores`, `--executors` | none | Separate nodes on each machine, named like `m7-store-1`. Without these it has one with `--role both`, `m7-node`. |
| `nodes` | `--memory`, `--cores` | its part of 2800MiB, 1 | Each node's budget, and a machine's cores. Flags after `--` go to `tidewell node`. |
| | `--sample-every`, `--lifetime` | 5s, 2h | A node that ends is restarted after two seconds. All end with this command. |
| `wait` | `--missing`, `--timeout` | 0, 9m | How many machines may fail to join. |
| `prepare`, `load` | `--spaces`, `--doc-scale` | 90, 0.05 | Spaces for each server, and the factor on their documents. |
| | `--partners`, `--space-rate` | 20, 250 | The spaces that each sends effects to, and the most events a second for one. |
| `load` | `--rate`, `--warm-up`, `--duration` | 500, 10s, 30s | Events a second **for each server**; a list is run in turn. |
| | `--trial-rate` | 10 | Recorded requests a second for each server. |
| | `--under-way` | 256 | The most requests under way for each server. One that is due beyond it is a miss, and is not sent. |
| `faults` | `--gap`, `--seed` | | The mean time between faults on this machine. Half are `kill -9`, and half two-second pauses. |

### The load

- Each generator has spaces of its own, and checks all their results, documents and effects as `bench` does.
- Popularity is one Zipf ranking of the whole fleet's spaces, capped and dealt out to the generators.
- A client goes to the store that `GET /v1/spaces/{space}` names as leader, and asks again every 15 seconds.
  After a failure it tries the other copies, then a few fixed nodes, and avoids the failed one for ten seconds, or a silent one until it answers.
  It keeps waiting for a node that is slow but answers other requests.
  So a generator's connections follow its spaces, not the size of the fleet. Each node gets an equal share of 12,000 at most, and further requests wait for those.
- On top of the rate, and not counted in it, [recorded clients](../docs/checker.md) work in four more spaces for each
  server, through those fixed nodes. The generator holds their history against every promise.

### The report

It covers the latest run in the folders. It exits with 1, and the run does not count, if a generator's result is
missing or unchecked, an answer was wrong, a promise was broken, or a node ended without being killed.

| Figure | How it is taken |
|---|---|
| Completed, latencies, limits | As in [`bench`](../docs/benchmarks.md#method), with all generators' histograms added. Waits are rounded up by at most 3%. One effect a second is timed for each server. |
| Per core | Completed, divided by `--cores` of all servers. Generators on the servers use those cores too. |
| Per used core | Completed, divided by the CPU time of the nodes, and by that of the whole machines, which includes generators and the kernel. In a rehearsal the second means nothing. |
| CPU of nodes, of machines | The mean over the machines, and the busiest one. |
| Control group | The busiest of its machines, against the mean of all. |
| Socket writes | Those to other nodes, from each node's metrics. An event's share includes all traffic at rest. TCP's own acknowledgements and the clients' traffic are not counted. |
| Links of a node | Its open connections with other nodes, and how many a machine makes each second. |
| Largest node | The most resident memory and open files, nearly all of them connections, of any node. |
| Incident | Signs of a fault that are less than eight seconds apart: a kill, pause, stall or start in a machine's logbook, an event that missed or waited a second, a node that is down, a shard that lacks a copy. |
| Served again | The longest wait of any event in the incident, from when it was due. Where a leader falls silent, that includes the second in which clients [notice it](../docs/sdk.md#a-typed-client). An event refused with 429 counts as missed, and has no wait. |
| Three copies | From the incident's first sign until `underReplicated` is 0. The first generator reads it each second. |

`--timeline` adds each second's completed and missed events, longest wait and backlog, and each change of the
cluster's status. A machine's results take about 1.5 KB a minute, and a generator's a few KB for each rate.
