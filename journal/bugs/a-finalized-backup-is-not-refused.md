# A finalized cluster's backup was not refused

**Found by** the developer of the tenants' fixes, from reading. A restore refuses rows whose first byte is above the cluster's version. Version 5 only adds variants and families, so its rows still began with 4, and passed.
If that cluster then went back to 0.4.0, pending farewells and a later tenant's effects did not decode.

**Fix.** Every row that a rule writes begins with its cluster's version, so no new variant has to remember that. Headers and queued events are encoded elsewhere, and keep 4.

**Cost.** None. A backup with no write since the finalizing still goes into an earlier cluster, which can read it.

**What was dropped.** Marking only each space's header, which a continuous backup splits and joins again.

**Test.** `a_backup_from_after_finalizing_goes_only_into_a_finalized_cluster`.
