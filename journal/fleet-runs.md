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
up to a factor of two. Figures are single runs unless said otherwise. [The manual](../docs/fleet.md#figures) has the
final tables.

![Throughput and p99 against the number of machines](fleet-scaling.svg)

Grey dots are runs before shards were placed in teams, and blue ones after. The 30 machines were offered no more than 200, and the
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

A few events in 100,000 miss in a steady cluster and succeed when repeated. We did not find out why.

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

The run on 1,000 machines was not made, since 100 do not meet the goal. So the controller has met 4,000 nodes only in the simulator, and before teams.
In the planner's model, an earlier form of teams settled 2,000 stores with 2.03 peers each, in rounds of up to 45 ms.

### What would close the gap

None of this was built.

- One entry for an event in place of two, by running the handler while its acceptance is still being replicated.
- Holding the spare follower's appends until the next heartbeat, unless the other is late. By arithmetic it saves 8% at 40/s.
- Clients that keep one connection to a store for many requests. HTTP made a third of the packets at 150/s.
- A measure of strain that still tells machines apart when all are saturated.
