# Founding on the operator's word, and the cluster's id

## The problem

Three stores with empty folders founded a cluster by themselves. Unmounted volumes look just the same, so a machine room
that came up without its storage answered 404 for all old data, and took new writes. No rule can tell the two cases apart:
only the operator knows. And once two clusters have had the same names and secret, nothing kept their nodes apart.

## Who decides the id

`cluster init` can be asked twice, of two nodes, or again after the one that answered has lost its disk. These were reasoned
about, and only the last was built.

| Option | Outcome |
|---|---|
| The node that is asked draws it | Two requests at once leave the founders with two ids, refusing each other for good. |
| The first seed alone draws it | The first plan. If that seed loses its disk while its map is on the way to one other, the second attempt splits them too. Closing that takes ballots and pledges on disk: a second consensus beside Raft. |
| The first map has no id, and the control group draws it | Simple, but until then a founder is linked to any old node that turns up. |
| The node that is asked proposes it, and the control group settles it | Chosen. The layout is a function of the founders, so two attempts differ in the id alone. A node with a first map takes another id only from its founders, which have just said that they are empty. |

## Clusters from before ids

Their controller draws an id at its first report. Until a node has heard of it, it must still be linked to those that have.
Letting "no id" match any id would let an old volume into a cluster that was founded in its absence, which is the very accident
at hand. So old clusters get even ids, new ones odd ones, and "no id yet" matches only the even. An id derived from the secret
needs no agreement, but does not tell two old clusters with one secret apart.

## Links that are older than the id

A node without a map must be linked to anyone. Two such nodes may later join different clusters over a link that is still open.
Closing every link when the id arrives would double the handshakes of a large fleet's start. So a link is judged again, and closed
in good order only if the peer had shown no id, or another.

## What silent founding also did

It was the only way back for a cluster whose `map` files were all damaged, which for a lone store is one file. Seeds that all hold
copies therefore still lay out the first map by themselves, with no id, and the control group's rows give them the old one. A store
with copies and no map does not count as empty.

A node that lists one seed of three would have founded a cluster with one copy. So the seeds must all name the same seeds.

Two faults of this design were mended later: [the id was kept in the map alone](bugs/a-store-forgot-its-cluster-with-its-map.md), and [a redrawn map founded groups](bugs/a-store-that-was-its-own-seed-founded-again.md).

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: setting up**

A cluster needs three Linux machines. Run one node on each, with `--role both`: it is then a **store**, which keeps data, and an **executor**, which runs programs. Give all nodes the same secret, and list the first three as their seeds.

| Option | Rule |
|---|---|
| `--seed` | Later nodes need one running node in this list, so replace a retired seed there. A name with several addresses stands for the nodes at all of them. |
| `--machine` | Give the same name to all nodes that fail together, even in different containers, and to no others. It is needed beyond loopback, and no two copies are placed on one. If a store is later given another's, their copies count as one, and move apart once there is a third machine. A cluster that is founded on one machine keeps one copy of its data, and takes no more stores. |
| `--listen` | Every node must reach every other here, or at its `--advertise` address. This traffic is always encrypted. |

Nodes may start in any order, but one that has long found no seed tries only every half minute. They answer 503 until `cluster init`, which needs all seeds to be empty and to list the same seeds. For a seed's name with several addresses, a node must answer at each, and there may be up to 16. Wait until the name lists all founders. `cluster init` refuses if two seeds share a `--name`, or if a `--machine` that different hosts share would cost a copy. Keep it out of start-up scripts, since an empty folder may be an unmounted volume. Load data once `GET /v1/cluster` shows `underReplicated` and `changing` at 0, because empty shards spread much faster.
