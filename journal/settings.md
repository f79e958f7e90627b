# Settings of the whole cluster

[Releases](releases.md) and [change feeds](change-feeds.md) hold for all spaces under a prefix, also for those that do not exist yet, and each gateway needs the issuers of users' tokens.
Until then everything belonged to one space, or was a flag of one node. All three needed a small record that changes rarely, reaches every shard and gateway, and outlasts splits, failovers and restores.
Options marked *reasoned* were not built.

| Option | Verdict |
|---|---|
| A flag or file of each node (*reasoned*) | Nodes can differ, and a change needs restarts. |
| A system space that shards poll (*reasoned*) | Backups and size come free. But a shard that has just opened cannot take a new space's first event before another shard has answered, so one lost shard stops all. 1,000 machines would poll one leader. |
| The same, pushed as effects (*reasoned*) | Effects go to spaces. Shards split meanwhile, and gateways have no queue. |
| **A record in the control group, sent with the map** | Chosen. Every node already gets the map, and a shard needs nobody else once it has the record. |

- There is one revision for all kinds, and a change names the revision that it was made from. So rules across entries, such as that prefixes do not overlap, are checked by whoever changes them, and the control group knows no kind.
- Each lane commits the settings in its shard's own rows before it acts on them. A new leader with an older map therefore never goes back, and both halves of a split have them.
- A change is confirmed once it has been pushed to every lane. That makes "new spaces have it from now on" a promise, and a shard that is away delays only the answer.
- Backups hold spaces, and not the control group. So the lane of the space `.releases` keeps a copy there, and a whole restore puts that back.
- Setting a value twice looked harmless, so changes had no keys. But a request that waited in a frozen node, and that its client had long repeated elsewhere, took effect again when the node woke. On real nodes that undid a rollback, put a replaced secret back, revived a removed issuer and removed a feed. The record now has the keys of its last 1,000 changes, about 11 bytes each. Keys within each value would go with a value that is removed.

The price is a bound of 1 MiB, since every node gets all of it with each change. Anything large is kept elsewhere and named by its hash, as a release's code is.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: settings and releases**

The map also holds the cluster's [settings](settings.md), such as which release is in force under each prefix. A shard logs them before it acts on them. Its leader then moves its spaces to their [releases](releases.md), one commit each, in the lane's spare time (`store/shard/rollout.rs`). Code is kept once, in a space of the cluster's own, the **library**, from which each executor loads it.
