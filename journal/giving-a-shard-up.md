# Giving a shard up

## The problem

A model that tested the operator's tools lost all three copies of a shard. The other shards served, but backups and the list of spaces failed, and `cluster remove` of its stores never returned. The only way out was a new cluster.

An empty shard is easy to make. But the lost one alone knew which names had been used and deleted, and how far its effects were numbered. With tenant 0 again, a former tenant's token would read the next one's data.

## Where the new tenant is kept

No list of the names is left, so all get one new tenant. These options were weighed by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Keep tenant 0, and refuse tokens signed earlier | Unused names would need no claim. But it rests on the signer's clock, which [tenants](../docs/spaces.md#tenants) were made to end. |
| A row in the shard | Rows belong to a hash, so the upper half of a split would lack it. |
| An entry in the map | A leader may serve with an old map. |
| The top bits of the generation | Every split, election, era and takeover already keeps them, and every leader knows them. No stored format changes. |

A name's first write copies the number into its header. A backup has no rows for unwritten names, so its manifest lists the ranges, and a restore raises the generation of each shard that overlaps one. The cost is that a never-used name needs the claim `tidewell_tenant`.

## One heir

`cluster recover` needs no control group, since the survivors halt each other. Here there are none, so two commands could each found a copy. The controller therefore commits the heir first, and only if the shard's entry has not changed since the survey began.

That check alone is too weak. A survey can begin after the commit and still miss the heir's copy, which is being flushed. A second giving up would then drop the new tenant's writes. So until the heir has reported, a repeat names the same store and generation.

## Effects

The rules for rollbacks already let each side go on, and tell a sender what its target has lost. They do not keep a late reply from the next tenant: a reply names its letter by number, and both tenants would have a letter 1. So new pairs count from the tenant's number, and replies below it are dropped, as after a deletion. The target must not take that leap for its own rollback, so it measures a gap from where the count began.

A letter that the lost space had taken and not answered gets no reply. Its sender keeps nothing of it, so only the numbers can be listed.

## Tests

`repairs/given_up.rs` on real processes. `sim/given_up.rs` has two commands at once with a crash, effects both ways, old disks that come back with and without a fence, and later splits.

## What becomes of its work in 0.4.0

| What | Becomes of it |
|---|---|
| Tokens and late requests | Every name in the shard has a new [tenant](../docs/spaces.md#tenants), so they get 401 or 409. **That includes names that were never used**, since nothing tells which were. From then on, ask for a new space's tenant before you sign its tokens. |
| Seqs and versions | They go on above 2^48. |
| Effects that wait for a lost space | They fail at their sender as `undeliverable`, within seconds, unless the name has a program for them again by then. One from the last moments before the loss may have been handled. |
| Effects that it had taken | They are not sent again, and those that it had not answered get no reply. With its next effect for that name, the sender lists one failure with their numbers. The name then shows [a rollback](../docs/snapshots.md#how-a-rollback-is-reported). |
| Effects that it had sent | Those that had arrived are handled, and their replies are dropped. The others are lost. |
| A named store that comes back with a copy | It is fenced and exits, and its folder is left as it is. Any other old copy is deleted, also one that `cluster salvage` has kept. |
| Later backups | They keep the new tenant. In a cluster that is restored from one, more unused names may have it. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: giving a shard up**

This needs the control group and every store that it does not name. If the control group has no copy left either, add `control` to `--shards`: it is rebuilt from the other stores, which loses no space. It is safe to repeat, and refuses if `cluster recover` could bring the shard back. If the shard loses all its copies again, give it up again, which needs a store without an old copy of it. Afterwards:

Effects that were waiting for a lost space fail at their sender as `undeliverable`, though the very last may have been handled. Those that it had taken get no further reply, and their sender lists one failure for them with its next effect to that name. The space's own undelivered effects are lost.
