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
