# A shard with no copy left cannot be given up

**Open. Found by** a tester of the operator's tools.

**How it shows.** All three copies of a shard are gone for good, which is beyond the fault model. The other shards serve, but `backup`, `tidewell spaces`, and the restore or deletion of a lost space fail. `cluster remove` of one of its stores never returns. Starting those stores empty does not help.

**Cause.** `cluster recover` takes a shard over only from a surviving copy, and nothing founds an empty one. A backup and the list of spaces need every shard.

**Why it stays.** No fix was built, since giving a shard up is a feature of its own. Its spaces would come back empty without having been deleted: their seqs must leap, and other shards' outboxes and the records of their deliveries must be settled. It would also end the chance of a salvage, so it needs its own consent. A backup that skipped the shard would pass for a whole one. The manual names the way out, which is a new cluster.

**Test.** `known_issue_a_shard_with_no_copy_left_cannot_be_given_up`.
