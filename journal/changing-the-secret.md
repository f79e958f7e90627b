# Changing the cluster's secret

A change of the secret is the only way to revoke an admin's token, and it stopped every node: a node with the new secret could link to none with the former.

## What derives from it

| What | While a node has two secrets | Afterwards |
|---|---|---|
| The links' key | It links under either. | The second round of restarts has ended every link. |
| The tokens' key | It takes either. | The same round has ended every WebSocket and watch, and each cache of checked tokens. |
| The key of programs' secrets, and of the values that requests have carried | It encrypts under both. | The leader drops the former half. |
| The key of the hashes by which a repeated `PUT` of a secret is known | It goes on with the former. A space stores these keys, so the new one would lie where the former secret opens it. | It uses the new one, and keeps the earlier ones. |
| The marker's name | The first start renames it. Otherwise that restart would wait for all voters, as after a loss of power. | |
| The seed of programs' random numbers | It uses the new one. | A seed that stayed would let the former secret's holder predict every UUID. The price is that a retry across the change draws other numbers. |

The cluster's id, the folder's label, cursors and a backup's files use no key. Spaces have no signing keys of their own.

## Two rounds, and no agreement

The hard part is stored data. A leader that encrypted under the new key alone would leave its successor, which has yet to restart, unable to send requests or check webhooks.

| Option | |
|---|---|
| Three rounds: accept the new one, use it, drop the former | Not built. It has half as many restarts again, and two rounds that differ only in the order of two files. |
| Two rounds, and the map says when all have the new key | Not built. It needs a stored phase, and a rule for a node that comes back without that key. |
| Two rounds, and a node encrypts under every secret that it has | Built. Two nodes that can link share a secret, so each opens what the other has written. Going back is the same path. A secret's row is twice as long meanwhile. |
| Reading the files again on a signal | Not built. Each kind of connection would need its own way to be ended. |

When a shard moves between nodes with different secrets, each leader rewrites the secrets in its own way. That is wasted work, but no row is ever without a key that both have.

In the handshake each side must present a key that the other has. TLS already has a field for that in both directions, the list of trusted authorities, so it takes no further round trip.

A second line in the secret's file would have been the least to type. But 0.3.0 takes a file of several lines as one secret. And `--old-secret-file` could not simply
do more: it is how an old backup is restored, which must not bring a leaked secret's tokens back. Hence a third option.

## Knowing when a round is over

Each node reports the ids of its secrets, and for each shard that it leads how many spaces are left to encrypt. Both come in one report, so a count of 0 from before a restart is never taken for one under the new keys.
A silent node or shard makes the status wait. The first version looked for the shards in a list that the controller had already taken out of the report, and waited for ever.

A node with a wrong secret does not exit, since it cannot tell which side is wrong. It logs an error, and `/readyz` gives that before any other reason.

## A review

A model followed the manual on three nodes, with a skipped step, going back, a backup from before, and files that were missing, empty, short or the same. It found one bug.
A store that has skipped a step has a marker under each secret, and the renaming put the stale one over the current one. Its sound disk then counted as old, and a snapshot from before the mistake would have counted as current.
After going back it is the other one that is stale, so a store that finds two now trusts neither.

A store that is given only a secret that it had before can still meet a stale marker, as in 0.3.0. It cannot tell its other marker from that of another cluster's store.

## Under load

`tidewell-lab bench tidewell --scale 0.25 --doc-scale 0.02 --client shared --executors 0 --fault secret`, on three nodes of two cores each, in a build without LTO. The VM's other cores compiled and tested throughout,
at load averages near 200, and shared its disk. In stages of 6 s without a fault, the six cores had a p99 of 45 ms at 12,000 events a second, and 54 ms at 16,000.
These are all the runs. Every answer was right.

| Events a second | p99 before the first restart | Both rounds took | Refused or cut off | Longest wait |
|---|---|---|---|---|
| 11,000 | 28 ms | 34 s | 0 of 460,000 | 0.44 s |
| 8,000 | 124 ms, and refusals already | 37 s | 9 of 360,000 | 0.89 s |
| 12,000 | 141 ms | 55 s | 53,595 of 795,000 | 5.1 s |
| 12,000, with `--fault rolling`: one round, and the same secret | 41 ms | 27 s | 33 of 415,000 | 2.4 s |

So no call failed in the one change that began on a healthy cluster, and no run kept its waits under 250 ms. Plain restarts have the same trouble.
The likely cause is that three quarters of three nodes' peak is more than two nodes hold. That was not checked with more nodes.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Changing the cluster's secret**

| Mistake | Result |
|---|---|
| A node skips step 2 | It cannot link, and its log and `/readyz` say why. Restart it as in step 2. |
| The former secret is dropped before step 3 | Requests that carry a program's secret wait, webhooks fail, and stores log errors. Give them `--old-secret-file`. If that file is lost, set each space's secrets again. |

Old backups and disks still open with the former secret. If they may have leaked too, replace programs' secrets.
