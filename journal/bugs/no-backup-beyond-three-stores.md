# A cluster of four or more stores could not be backed up

**Found by** a tester of the operator's tools, and again by a review of the code.

**How it showed.** On a healthy cluster, `tidewell backup` failed for 30 s with "the shards could not be cut at one moment".

**Cause.** A read of a whole shard carries a stand-in for the name of a space, and a store served it only if it held that name's shard. With three stores, each holds every shard.

**Fix.** A new snapshot needs the shard that it reads. A page of a snapshot that is kept needs none, so a backup or an export also goes on after its shard has moved off the store.

**Test.** `a_cluster_whose_stores_each_lack_some_shards_is_backed_up`.
