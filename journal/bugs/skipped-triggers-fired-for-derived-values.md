# Changes that skip triggers fired those of derived values

**Found by** testers of the clients and of the operator's tools. `import --triggers skip` fired a trigger while some other value was stale, and `restore --space` fired through its deploys. It was known that a write which landed with an import fired for both.

**Cause.** One bit muted derived values' triggers. It was set only if all values were current, and any other write or deploy cleared it. In between, the commit was neither refused nor muted.

**Fix.** A wave cannot say what part each write had in a change, so the two kinds are kept apart. The header says whether followed values are behind ordinary writes, behind skipping ones, or current, and each wave says whether they have caught up. A change of the other kind [waits](steady-skipping-commits-starved-other-writers.md) until then. A wave with writes is refused, and its holder runs no handler until the values are through. Values that nobody follows do not count. All changes of a restore skip triggers.

**Cost.** Only in spaces with triggers on derived values: after a skipping commit, other writers wait until those are computed, which takes an executor. There a direct write is answered with a wave within 20 ms, and no longer within a second.

A value whose input no copy can read is not waited for, which was [a bug of its own](a-stuck-value-fired-by-the-later-write.md).

**Tests.** `an_import_waits_for_followed_values_but_not_for_others_and_fires_nothing`, `writes_just_after_an_import_are_told_apart_from_it`, `a_value_that_can_be_computed_only_long_after_an_import_fires_nothing`.
