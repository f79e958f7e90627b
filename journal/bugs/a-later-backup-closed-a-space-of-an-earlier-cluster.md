# A later backup closed a space of an earlier cluster

**Found by** a tester of the operator's tools, with real 0.6.0 nodes.

**How it showed.** `restore --space` from a backup of version 7 into a cluster of version 6 was not refused. It closed the space, and failed half way, at the first row that the store could not read.

**Cause.** The command checked the first byte of the space's header, which is always 4. Other rows have the version of the cluster that wrote them.

**Fix.** It checks the highest first byte of all the space's rows, which it reads beforehand anyway. The refusal is that of a whole restore.

**Test.** `a_space_from_after_finalizing_is_refused_…`. The test of the next release could not show it, since its command cannot read that release's rows at all.
