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
