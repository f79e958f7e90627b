# Restarted snapshots starved the others

**Found by** the simulator, once the checker's new reads had changed its seeds' runs. Three shards were short of copies for two minutes.

**Cause.** A source served the transfer whose last chunk was oldest, and a new one before all. One copy refused its first chunk twice a second, since its damaged parent shard had yet to learn of the split.
That took all of the seed's 512 KiB a second, so no other transfer got a second chunk, nor did the parent's repair. At the real rate it would take over a hundred such copies.

**Fix.** A new transfer joins the back of the line.

**Test.** `a_copy_that_keeps_starting_over_passes_no_transfer_that_is_under_way`.
