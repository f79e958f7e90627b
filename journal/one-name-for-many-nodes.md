# One name for many nodes

**The problem.** A headless service or a round-robin record gives one name the addresses of all nodes. At a35585d0 a dial ended at
the first address that connected, and the member kept one node for each `--seed`. A newcomer whose name listed itself first never
joined, advised `cluster init`, and so founded a second cluster. Three founders with one such seed founded a cluster with one copy.

**The rule.** A seed stands for the nodes at all of its addresses.

- The driver dials each address, and the member greets all that answer. Founding needs a node at every address.
- Addresses of a kind at which no node answers do not count, where a kind is an IP version, or loopback. Otherwise `localhost`, and a
  host whose own name also means 127.0.1.1, could no longer found a cluster.
- At most 16 addresses are dialled, at random. A thousand newcomers behind one name would otherwise make a million handshakes. A
  name with more addresses founds nothing.
- A node that has no map, or is cut off, looks its seeds' names up each second, and dials again if they have changed.
- A node still takes its own `--advertise` for itself without dialling, since it may be unable to reach that address. It now does so
  only if the name has one address.
- A dial for a known node goes on to the name's next address if another node answers. So nodes that share an `--advertise` find each
  other, though not through a detour.

| Option (*reasoned*) | Why not |
|---|---|
| Expand the names once, at the start | Pods start before their names exist, and their addresses change. |
| Skip only the node's own address | The newcomer would join, but founders would still see one seed. |
| Refuse names with several addresses | Such a name is the usual way to find a cluster whose nodes come and go. |
| Dial all addresses again at each greeting | Each dial replaces the link, twice a second until the founding. |

**What no node can know** is that a name will gain addresses later. If it lists one node when `cluster init` is run, that node founds
a cluster of one. The manual says to wait.

**Tests.** `one_name_for_all_seeds_founds_a_cluster_of_all_or_none` and `a_name_is_whole_only_if_no_further_node_can_be_behind_it`.
