# Backups

The only way to save a cluster was a snapshot of each disk. Those are from different moments, so [effects are lost or doubled](restores.md),
and they fit only a cluster of the same shape. `export` compared the seqs of its pages, and so failed at a few events a second.
Options marked *reasoned* were not built.

## One state across spaces

Within the cluster, spaces touch each other only through deliveries; [clients](bugs/a-backup-was-no-state.md) were met later. So a set of snapshots is consistent if, for each source and target, the target's mark
lies between the last row that the source has deleted and the last that it has made.

| Option | Verdict |
|---|---|
| Snapshots at about one time | Right only if no effect passes between two of them. See below. |
| Stop all writes (*reasoned*) | Every client waits for the slowest shard. |
| Chandy–Lamport markers, or a colour on each delivery (*reasoned*) | No pause at all, but a field and a check on the event path, and a snapshot that any delivery can set off. |
| Keep delivered rows, and mend the cut at the restore (*reasoned*) | Mends a lost effect, but not one whose sender is missing: its handler has run. |
| Hold deliveries back while the snapshots are taken | Chosen. Three rounds of calls, and one test of a flag for each delivery. |

While no mark moves, whatever a target has taken was committed at its source before any snapshot, and whatever a source deletes was
taken before any. A hold is in a leader's memory and lapses after 3 s, so a command that dies stops nothing. No clock decides whether a cut
counts: each lane must say, when it is released, that the same hold of the same leadership still stood. Holds are numbered, since a late
copy of the first request could otherwise mend a hold that had lapsed. Answers and snapshots pass the output gate, so nothing that ran
ahead of the commit is read.

## Reading it

| Option | Verdict |
|---|---|
| RocksDB checkpoints, uploaded by each store (*reasoned*) | Fastest, and outlives a crash. But each node needs the bucket's keys, a folder must be shared, and the files fit only the same shards. |
| A pinned snapshot on every copy (*reasoned*) | Outlives a crash, but needs an entry in the log. |
| A pinned snapshot on the leader, read in pages by the command | Chosen. `export` uses the same pins. |

The price is that a store's crash starts the backup again, and that all rows pass through one machine, six shards at a time. A fleet in which some store fails during
most backups needs the second option.

## Restoring

Rows go back space by space through the ordinary leaders, so the new cluster's shards do not matter. An open space would send effects
to one that is not there yet, and they would bounce. So all spaces first get a stand-in header that refuses everything, then their rows, and
last their headers.

Keys and outcomes lie in periods of the old shard's age clock, and one new shard takes spaces from several old ones. They all go into
one new period, a retention ahead, which is never too early. Those of format 1 are stamped anew in the same way.

`restore --space` is commits and deploys in a [closed space](bugs/a-space-was-seen-half-restored.md). Putting back a space's queue and marks would double or lose effects with its neighbours,
which have gone on.

## What the tests found

| Finding | Outcome |
|---|---|
| The checker excuses all effects from before a restore of disks, so at first it judged none of a backup's. | A backup has its own entry in the history, which excuses nothing. |
| It then reported three effects with no sender. Clients had listed their failures in the old cluster, after the cut. | The checker was wrong. Such a listing no longer proves that an effect was sent; a run, a reply or a failure in the new cluster still does. |
| With the hold taken out, three backups of 56 effects in constant flight were still consistent. The guess was that they would not be. | On loopback the snapshots are probably closer together than a delivery's two commits. So only the shard's own test guards the hold, and the simulator does not take backups yet. |
| The S3 client turns on HTTP/2 in the HTTP client that programs' requests share. | Those are now held to HTTP/1 by name. |

One run of `tidewell-lab bench tidewell --scale 0.5 --doc-scale 0.05 --rate 2000` on loopback had 4,500 spaces, 150,000 programs and 1.2 million documents, in 1.3 GiB. The command then read one page at a time,
and other work overloaded the machine. A backup of three nodes into a folder took 40 s, or 43 s with a node killed after 4 s. A restore into four nodes took 15 s, with the check of all files.

That run was to have 2 million documents, and ran out of disk. In the run at half that size, the median of each second's p99 was 14 ms
before the first backup, 38 ms during it, 79 ms between the two, 29 ms during the second and 24 ms afterwards. The worst stretch had no
backup, so other work on the machine outweighs the backup's cost, and whether p99 stays within twice its usual value is not shown.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Backups**

Each backup needs its own place. At its start, writes wait briefly, or up to 3 s if a node fails. If a node fails later, it starts again, for an hour and at least five times. It fails if a space is being restored for over 30 s.

**Keep the cluster's secret too.** It encrypts programs' secrets. Nothing else is encrypted, so only their owner can read a folder's files.

**Backups: S3**

Set `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_REGION`, or use the machine's role. The nodes need no access. For another provider, set `AWS_ENDPOINT`, and `AWS_ALLOW_HTTP=true` without TLS. Uploads carry a SHA-256 checksum, which a bucket with Object Lock demands. The provider must support `If-None-Match`, as a folder must hard links.

A file has up to about 8 MiB, and 400 s (`AWS_TIMEOUT`) to arrive. Failed requests are repeated for 500 s (`TIDEWELL_S3_RETRY_FOR`), or 10 s if the address has never answered.

**Backups: restoring one space**

The command checks the backup and that the space's rows can be read, waits up to ten minutes for `onChange` events that are owed, and closes the space: clients get 503, and handlers and effects wait. If interrupted, the space stays closed until you run it again or delete the space. Points have it closed meanwhile.

- From a continuous backup, a large space is first copied into `TMPDIR`, since `--keep` may delete its point meanwhile.
- A space that the backup lacks, or has as deleted, is refused. Its size limit does not apply.
- A backup of an earlier [tenant](../docs/spaces.md#tenants), as after a deletion by mistake, needs `--tenant` with the present one, which the space keeps. That of a later tenant goes only into an empty space, which takes that tenant.
- No program gets wider rights, `acceptFrom` or limits than it has now, and none is resumed. One whose old code would need that stays as it is. The command names each such program.
- Webhooks that the backup had not handled, or had as failures, can be delivered again, unless they are pending or listed as failures now.
- Documents that differed get new versions, and fire no `onChange`. Seqs and versions then leap by 2^26, and further if the backup's are ahead. An import takes such a distance for a restore.
- Work that is pending now runs, except that a removed program's events fail as `no_handler`, even if the backup has its name. Other work that was pending in the backup is listed, and not run. It may have run before the restore.

**Backups: restoring a cluster**

Stop the old cluster, or both will send the pending requests. Found an empty one of any size, with a new secret and the old one as `--old-secret-file`. Then give your servers the new cluster's own [signing key](../docs/tokens.md#signing-in-your-own-server), by the command that the restore prints. Spaces that the backup lacks take no other, since a tenant may have come and gone after the backup. If the cluster keeps the old secret as its own, old tokens hold for the backup's spaces, also for those that were deleted later. Keep clients away until the restore is writing, since it refuses a cluster that has a space.

Before writing, `restore` names any missing or damaged file, and refuses secrets that it cannot open. If their key is lost, pass `--accept-lost-secrets` and set them again. Spaces and their lists answer 503 until all are written. An interrupted restore can be run again. It waits up to 30 s for a nearly full disk, or for clocks that disagree.

- Pending events and delayed sends run. Only sends for an unused name in a shard that was [given up](../docs/recovery.md#giving-a-shard-up) fail as `undeliverable`, and can be retried. Pending requests keep their `Idempotency-Key`.
- What happened later is gone, so repeat later deletions and withdrawals of rights. An event that runs again sends its requests under new keys.
- No event id, UUID or random number recurs. Seqs and versions leap by 2^32 to about 2^40, in new spaces too. That is sure to pass sixty restores of one space since the backup.

**Backups: format**

A single backup has format 3; formats 1 and 2 restore too. Its `manifest.json` lists files of [stored rows](../docs/storage-format.md) with their BLAKE3 hashes. It is written last, so files without one can be deleted. A continuous backup has format 4: each file in `points/` lists the `layers/` that it needs. An empty file in `cleared/` tells a paused command that another has deleted its unfinished layers. The journal has the layouts and speeds of [single](backups.md) and [continuous](continuous-backup.md) backups.
