# A store started on an unmounted log

**Found by** a tester of the operator's tools. Three stores had `log` on a volume of its own, and started before the mounts. In a cluster that was under five minutes old, 48 of 48 confirmed documents read 404, and 48 newly confirmed writes were gone once the volumes were back.

**Cause.** Only a dangling link counted as unmounted. A mount point is an empty folder, which opened as a new log. States that had not been flushed since the founding then looked like founders.

**Fix.** A store that finds its log or state on a volume of its own leaves a mark on that volume, and a note beside the part, such as `log.VOLUME`. A note without its mark refuses the start.

At first there was no mark, and only an *empty* part refused. A second tester passed that with an old log that had been mounted over.

Refusing every empty part would need no note. But a log whose files are really lost must be fetched anew without an operator.

**Test.** `a_bare_mount_point_is_not_taken_…`.
