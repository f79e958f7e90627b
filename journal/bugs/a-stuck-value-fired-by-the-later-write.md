# A value that could not be computed fired, or not, by the later kind of write

**Known** from the fix for [skipped triggers](skipped-triggers-fired-for-derived-values.md). While a followed value had an unreadable input, any ordinary write made it fire for an earlier import. Worse, any import muted the change that it owed for an earlier ordinary write, so that trigger was lost.

**Cause.** Such a value is not waited for, or the write that mends its input could never come. Its change was then judged by the space's last write, whatever that had touched.

**Fix.** The store keeps the seq of each stale mark, and the seq at which the present run of skipping commits began. A value that was stale before then is not muted. A stuck value always gets a mark of its own, and followed values count as caught up only once their marks are right. So no ordinary write's trigger is lost, through any crash. Only `restore --space`, which replaces those writes too, still mutes every value. In the other direction the executor watches a value that a skipping commit left stale, as it does a new program's, and says so if nothing that the value finally read has had an ordinary write since.

**Cost.** A stale mark is up to 9 bytes longer, and a muted wave reads the graph's row of each value that it changes.

**Still open.** The executor's watch is in memory, and holds 16,384 written ids. After a handover, or more writes than that, the value fires in doubt. What a value will read is known only once it is computed, and a deleted document leaves no version. So a lasting watch would have to store the id of every write for as long as the input is unreadable, without a bound. If both kinds of write changed its inputs, it fires once for both: no state between them could be computed.

**Tests.** `a_value_that_cannot_be_computed_after_an_import_fires_only_for_…`, `an_import_does_not_mute_a_value_that_could_not_be_computed_after_a_write`, and `known_issue_a_handover_ends_the_muting_…`. The scheduler's random histories now demand every ordinary write's trigger also where loads fail.
