# Salvaged shards followed a release that the cluster did not have

Found by a tester of the operator's tools. The control group was recovered from a store that had missed the cluster's first settings. After `salvage`, 8 of 48 new spaces ran a release that `tidewell releases` did not show, and a backup brought it back.

**Cause.** A new era renewed the settings only if the control group had any. So the salvaged shards' revision stayed the highest.

**Fix.** A new era always renews them. Empty settings make no library, so a cluster without spaces stays without.

**Test.** `control/src/controller/settings.rs`: `a_new_era_outdoes_…`.
