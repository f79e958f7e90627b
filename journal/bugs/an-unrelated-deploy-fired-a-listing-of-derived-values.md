# An unrelated deploy fired a value that lists derived values

**Found by** a second reader of [the attempt to let writes go on through an outage](an-outage-after-an-import-holds-up-a-space.md).

**How it showed.** A followed value listed `@p/a`, and was [muted](a-stuck-value-fired-by-the-later-write.md) after an import. An empty program `q` was deployed, and `onChange` got the import's change. Tests then showed the same for a value whose load fails for good, and for a first value, which fired its own program.

**Cause.** A listing of derived values counted as changed by a deploy of any program, both in the store's notes and in the executor's record for first values.

**Fix.** Both count only the programs whose values can lie in the range (`IdRange::may_hold_values_of`). A deploy of such a program counts as a write to what the value reads, whether or not it changes the listing, as a write to a document does whatever it writes.

**Cost.** None.

**Tests.** `a_muted_value_that_lists_derived_values_…` and `a_first_value_that_lists_derived_values_…`, which covers both records.
