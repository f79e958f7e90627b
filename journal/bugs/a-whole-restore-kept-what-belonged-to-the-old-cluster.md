# A whole restore kept what belonged to the old cluster

**Found by** two testers. An expired UUIDv7 key ran its event again in a new cluster that was older and had a longer retention. An injected fault came back in a cluster that could not end it.

**Cause.** `keys_forgotten` stayed a reading of the old shard's age clock, and the row of faults was copied like any other.

**Fix.** `open` builds the header's `ExpiryPart` field by field, and stamps that anew. Faults are left out.

**Tests.** `nor_does_a_restore_into_an_older_cluster_with_a_longer_retention` and `an_injected_fault_is_not_restored`.
