# Values that the upgrade corrected fired no trigger

**Found by** a tester of the fix for [programs that stayed miscompiled](deployed-programs-stayed-miscompiled.md). A derived value went from 1 to 8 at the upgrade and its `onChange` never ran, because the space's last write under 0.2.0 had skipped triggers. No release had it.

**Cause.** 0.2.0 left its flag for skipped triggers set until the next ordinary write, also once all values were current. An old header is read with all its values stale, and with the flag that meant stale by an import.

**Fix.** The flag counts only if the old header itself says that values were behind (`format_2.rs`). Format 1 had no such flag.

**What remains.** If a space was stopped while its values were still catching up with such a commit, its corrections fire nothing. One evaluation gives both changes, so they cannot be told apart, and firing would run the triggers that the commit asked to skip. To catch up first with the old code is not possible, since the faults were also in the engine. Only values that the commit did not touch could be told apart, by an executor, and the result would have to last through a handover. That takes a further kind of stale mark in the protocol and in the format, for a window of mostly milliseconds, once, and it would leave the rest as it is. It was not built. The changelog has the step that avoids the window.

**Tests.** `corrected_values_fire_triggers_unless_an_import_was_still_being_derived`, and `known_issue_corrections_are_muted_with_an_import_that_was_still_being_derived`.
