# An executor kept the settings that a restore had lost

Found by a tester of the operator's tools. The stores went back to snapshots from before a provider was added. An executor that kept running went on taking its tokens, and `issuers remove` knew of no such provider.

**Cause.** The node took only settings with a higher revision, even from a map that replaced its own. It kept the highest version of the cluster in the same way.

**Fix.** A map that replaces the last one counts whatever its revision and version. Having the controller outbid each executor that reports a lost map was not built: by reading, it misses one whose report comes after the new map has passed its own.

**Test.** `node/src/membership/inbox.rs`: `only_a_map_that_replaces_…`, and `gateway/src/auth/issuers/mod.rs`: `a_provider_that_a_restore_has_lost_…`.
