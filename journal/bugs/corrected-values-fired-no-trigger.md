# Values that the upgrade corrected fired no trigger

**Found by** a tester of the fix for [programs that stayed miscompiled](deployed-programs-stayed-miscompiled.md). A derived value went from 1 to 8 at the upgrade and its `onChange` never ran, because the space's last write under 0.2.0 had skipped triggers. No release had it.

**Cause.** 0.2.0 left its flag for skipped triggers set until the next ordinary write, also once all values were current. An old header is read with all its values stale, and with the flag that meant stale by an import.

**Fix.** The flag counts only if the old header itself says that values were behind (`format_2.rs`). Format 1 had no such flag.

**A space that was still catching up.** There every correction stayed muted, also of values that the commit had not touched. Now such a header is read as `Correcting`. The first holder names the followed values that no stale mark and no change row bears on, and the store gives them marks that count as older than the commit, so they fire, also after a handover. Commits of both kinds wait until the followed values are current, or they would mix with the corrections. The first wave takes the change rows off the record, so no later one can name them. At first only its marks kept the list, and values for whose marks it had no room stayed muted. Now the store notes each id in a row of its own until the corrections are through.

**What remains, and why no fix is possible.** A value that the commit did touch fires nothing, even if the upgrade changes it too. To tell the correction alone, its `before` would have to be what 0.2.0 makes of the state after the commit, or its `after` what 0.3.0 makes of the state before it. The first needs the engine of 0.2.0 with its faults, and the second needs the documents that the commit has overwritten. To fire for both would run the triggers that the commit asked to skip. If 0.2.0 itself had no room for its marks, it kept no record of what the commit touched, so every value counts as touched. The changelog has the step that avoids it.

**Tests.** `corrected_values_fire_triggers_unless_an_import_was_still_being_derived`, `corrections_fire_for_the_values_that_an_unfinished_import_has_not_touched`, `corrections_fire_though_the_first_wave_has_no_room_…`, `the_first_wave_after_an_upgrade_…` and `known_issue_corrections_are_muted_with_an_import_that_was_still_being_derived`.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
