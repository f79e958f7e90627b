# A repeat brought a prefix's replaced secret back

**Found by** testers of the operator's tools and of recorded histories. After a change of the cluster's secret, a repeat under its key acted again, and requests carried the old value.

**Cause.** The key stood for a digest of the encrypted value.

**Fix.** From version 7 it stands for a keyed hash. The library keeps those keys, encrypted, through any change of the cluster's secret.

**Test.** `status_leads_through_the_change_…` repeats the request after each round.
