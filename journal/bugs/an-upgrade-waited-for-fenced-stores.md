# After the upgrade, a control group that had once been recovered waited for dead stores

**Found by** a tester of the operator's tools, in 4 of 4 runs.

**How it showed.** 0.2.0 had taken its control group over from two lost stores. After a clean stop and the upgrade, no store was ready and `tidewell status` failed, until `cluster resume`. Spaces answered.

**Cause.** The takeover had raised the group's term by 2^32, but 0.2.0 stored no era in the map. So the first new controller took itself for the first of an era, and called the roll. That waits for every store of which the map notes no absence, and 0.2.0 noted none.

**Fix.** A map without an era is of the era in which it was last written, which its version shows. So such an upgrade calls no roll, and waits neither for fenced stores nor for those that are merely down. A later era still needs its census.

**Rejected.** To leave fenced stores out of every roll call. A fence stays for good, also after its store has started empty and joined again. Such a store may have the latest snapshot, and the others' disks cannot tell whether it came back.

**What remains.** If most of the control group reboots for the upgrade, it calls the roll as after any loss of power. It then also waits for stores that have long been dead, since 0.2.0 noted no absences. Remove those first, or run `cluster resume`.

**Tests.** `a_takeover_by_an_earlier_release_needs_no_census_but_each_later_era_does` and `a_stored_era_counts_and_not_the_version`.
