# Rolling upgrades

**Problem.** Every upgrade so far stopped all nodes: the handshake demanded one wire version, and a release's first start raised the folder's label.
Relaxing those alone would lose data. Some sixty places in the store pass over or replace a row that they cannot decode. That is right for a damaged row.
But a later release's timer would have been deleted and listed as lost, and its program overwritten by the next deploy.

## The design

One number stands for messages, rows and the label. A build supports a range, the map names the one in use, and nothing newer is written. Followers only apply bytes, so rules need not agree.

| Where the version is | What only that catches |
|---|---|
| The map | It is the decision. A node that gets a map beyond its range stops before it saves or uses it. |
| The badge of each handshake | An executor, or a store with an empty or old folder. It might not even decode the map. Only a store's word stops it, since an executor can outlive a restore. |
| The label, written before the node's lanes hear of the version | An earlier release that would open the log, and cut what it takes for damage. |
| Each shard's log, in the row of its age clock | A new leader whose map is behind. It goes on in the shard's version, or stops if it lacks that. A shard that is splitting off gets the row too. |
| A row's first byte | A backup of a later version, which a restore refuses, and a developer's mistake. |

Finalizing counts only reports that come after the question. A node counts as up for two seconds after it has stopped, which is just when an operator would be rolling it back.
One that is rolled back within the round trip still stops, as above.

## Not understood is not absent

Editing each of the sixty places would have left the next one to be written wrong. Instead the reader refuses a later format before any rule sees the row, with a problem of its own
that no rule for damage matches. A damaged row of a known format is still passed over where [the manual](../docs/recovery.md#malformed-rows) says so, since one bad row must not stop a space.

The audit also found:

- Postcard ignores bytes that are left over, so a field appended to a message, a map's entry or a group's record vanished in silence. That is now an error. Only a badge may grow so.
- The member, the controller, the foreman and the copies dropped unknown messages without a word. All now log an error. The sender still only sees a loss.
- A log entry of an unknown kind was applied as no rows. No peer can deliver one, but a later build can leave one in the node's own log. The node now stops there.
- The leader told a full space by the text of the holder's error. Rewording it would have failed events for good in a space that had room again. It is a flag now.
- Idempotency keys hashed the encoding of types that are also in messages. Posts and commits now hash only strings, numbers and bytes, to the same values.
  A deploy's hash is of JSON that names variants, so a test pins that text.
- RocksDB's file format and checksum, and the log's format, were the libraries' defaults. They are now named.

The command still reads the texts of three errors, to choose a hint, to try a bundler and to wait longer in a restore. Those of RocksDB and raft-engine are read within one build.

## The second build

| Option | Why not |
|---|---|
| A flag or variable in the one binary | It ships, and the "earlier" build could decode everything. |
| A feature, or a patched copy of the sources, with a second `cargo build` | It starts only when the first has ended, and compiles all that is above the change. Lints would not see it rot. |
| Hooks that a second `main` fills | The product keeps seams that no real change would use. |
| **Three more manifests over the same sources** | Chosen. Their lists of dependencies are copies, but a missing one fails the build. |

Only the last was built. `control`, `store` and `node` compile twice, beside their originals and with the same libraries: 163 s of CPU, and 121 MB without debug information. The new message is one of `control`, since one of `model` would compile every crate twice.
So the test has no new message on an event's path. `cargo test --lib` ignores `test = false`, so those crates are empty under it.

## Pins

A list of sample messages would miss the next variant. So the test plays a deserializer, which serde tells of every variant and field, and encodes a value for each.

## Under load

**The aim, no failed call at three quarters of the peak, is missed.** Every answer was right, and the rest of the 32-core host was busy with builds and tests. One run each:

```sh
tidewell-lab bench tidewell --doc-scale 0.02 --executors 0 --client shared --server-cores 24-29 --generator-cores 30-31 \
  --rate 16000 --duration 15s --warm-up 5s --fault upgrade
```

| `--fault` | Events a second, of a peak of 21,500 | Restarts | Took | Refused or cut | Longest wait |
|---|---|---|---|---|---|
| `upgrade` | 16,000 | 9 | 102 s | 368,961 of 1,878,576 | 16.0 s |
| `upgrade` | 10,500 | 9 | 95 s | 72,323 of 1,160,064 | 6.7 s |
| `rolling`, with one build | 16,000 | 3 | 40 s | 168,864 of 784,060 | 18.7 s |

So the restarts cost that, and not the mixing of builds. Each node has two cores of its own in these faults, so two nodes have two thirds of the CPU for three quarters of the load.
The guess that half the peak would therefore pass was wrong, and the cause was not found. At 16,000/s the generator also ran out of connections.

Later, on a quiet host at `0585dc6b` and 18,000 events a second, about half its peak, no call failed. The longest waits were 134 ms for `upgrade`, 670 for `rolling` and 1,686 for `secret`, in one run each.

## Not done

There is one compiler edition, so nothing selects one by version. It is pinned, and a release that adds another must keep both. An executor compiles anew whatever another edition has made, so this release needs nothing for that.
The simulator runs one build.

## What a review found

A model that had written none of it read the code, and followed the manual on four nodes. Finalizing was refused just after a node had stopped or gone back, and when one of the earlier release joined at that moment.
A `backup --follow` of the earlier release lost no point throughout.

Going back after finalizing had a trap. A restore checked only headers and secrets before it began, so the latest point's later documents were refused half way. The new cluster then held an unfinished restore,
and refused the right backup too. Now one row of each format is checked first.

## Leaving version 4 behind

0.6.0 has no gate for version 5 in its rules, so it cannot write version 4. But a folder of format 4, or an earlier one, must still open, and a rolling upgrade of a cluster that was never finalized must not change anything.

Refusing the folder by its label would have met the second need and not the first. A folder cannot tell the two cases apart, but a link can. A node that meets a store of an earlier release, while both have version 4, refuses the link and stops with advice. It can have led nothing beside that store, and its label rises only with its map. If all nodes have stopped, no such store is met, and the first controller raises the cluster to version 5.

The decoder for 0.4.0's deltas stays for the same reason: the log of such a folder holds them, and so can that of a cluster which was finalized just before.

**Tried with the real 0.5.0.** A store and then an executor of 0.6.0 were started in a running cluster of version 4. Each stopped with the advice, the label stayed at 4, and 0.5.0 took the folder back. Four clusters of version 5 were rolled to 0.6.0 under the promise checker's load, finalized and then harmed, three with nodes of both roles and one with separate executors. None broke a promise, in about 300,000 checks each. Nor did one that was rolled to 0.6.0 and back. In two more runs, one in each layout, a store was emptied, paused and put back to an old disk while the releases were mixed, with the same result. No clock was wrong and no link was cut in any of them.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Upgrades**

The cluster has one **version**, which says what its messages and stored rows look like. A release that changes those supports two versions, and uses only the older until you **finalize**. 0.5.0 supports versions 4 and 5, and 0.6.0 versions 5 and 6.

**Upgrades: steps**

- Read the new release's changelog, and take a [backup](../docs/backups.md). Restart `backup --follow` with the new binary, which takes points from nodes of both releases.
- [Restart each node in turn](../docs/operations.md#restarting) with the new binary, and the same flags and data folder. `tidewell status` shows each one's release and versions, and the cluster's version.

Finalizing is refused while a node is down or has the earlier release. Start or upgrade those that it names, or retire a dead one with `tidewell cluster remove`. It returns once every running node has the new version, and is safe to repeat. A release that brings no new version needs none.

**Upgrades: version 6**

Once it is finalized, a send to another space is for the [tenant](../docs/spaces.md#tenants) that its address names, and plain `acme` is the tenant 0. So `tidewell cluster finalize` first lists the spaces that have another tenant, as `acme@7`. If there are any, it changes nothing. Write those addresses into the programs that send to them, which works once all nodes run 0.6.0. Then run it with `--yes`.

A send that was stored before is for the tenant that its target has when you finalize.

These also begin only then: the mark [`kept`](../docs/http-api.md#errors-and-retries) on refusals, a cluster's [own signing key](../docs/tokens.md#signing-in-your-own-server), `tidewell cluster history`, more shards for each store, teams in the map, one default `--space-size` for all stores, watches that go on through a split, and calls that go round a cut link. Until then, sends to a name's next tenant and tokens after a restore are judged by the clocks.

**Upgrades: going back**

Afterwards the earlier binary exits, with one of the first two messages below. To return to it, restore the backup of step 1 into a new cluster, which loses all that came since.

**Upgrades: refusals**

| Message | What to do |
|---|---|
| `the data folder has format 6, which this release of tidewell does not support` | Start the node with the cluster's release. The folder is unchanged. |
| `the cluster has version 6, and tidewell 0.5.0 supports only 4 to 5` | The same, for an executor or a store with an empty or old folder. |
| `the cluster has version 4, and tidewell 0.6.0 supports only 5 to 6` | Start the node with 0.5.0, bring all nodes to that release, and finalize. |

A new cluster begins at the newest version that all its seeds support.
