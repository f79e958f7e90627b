# A whole restore forgot when a shard was given up

**Found by** a tester of the operator's tools. A space set a timer for another, whose shard was then given up. After a backup and a restore into a new cluster, the timer ran in that name's next tenant.

**Cause.** Such sends are [judged by their date](a-strangers-send-reached-the-next-tenant.md). The time of the giving up is a row of the shard, and a name copies it only at its first write. A backup has the shard's tenant, but not that row.

**Fix.** A restore that gives a shard such a tenant takes its own time for that of the giving up. The exact time would have to travel in a released message, and older backups lack it.

**Cost.** A send that was made after the giving up, is pending in the backup, and is for a name that has not been written since, also fails as `undeliverable`. A retry delivers it.

**Test.** `so_do_those_for_a_shard_that_was_given_up_before_its_cluster_was_restored`.
