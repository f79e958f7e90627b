# A value that could not be computed fired, or not, by the later kind of write

**Known** from the fix for [skipped triggers](skipped-triggers-fired-for-derived-values.md). While a followed value had an unreadable input, any ordinary write made it fire for an earlier import. Worse, any import muted the change that it owed for an earlier ordinary write, so that trigger was lost.

**Cause.** Such a value is not waited for, or the write that mends its input could never come. Its change was then judged by the space's last write, whatever that had touched.

**Fix.** The store keeps the seq of each stale mark, and the seq at which the present run of skipping commits began. A value that was stale before then is not muted. A stuck value always gets a mark of its own, and followed values count as caught up only once their marks are right. So no ordinary write's trigger is lost, through any crash. Only `restore --space`, which replaces those writes too, still mutes every value. In the other direction, a followed value's mark says if a skipping commit left it stale. While there is such a mark, the store notes the id of each other write and deploy. When the value is computed at last, the store follows its inputs through the graph, and it fires only if one of them has a later note (`rules/direct/muting.rs`).

**What failed.** At first the executor kept those ids, 16,384 of them and in memory. After a handover, or more writes than that, the value fired for the import. The documents' versions cannot replace the notes, since a deletion leaves none and a later import hides one.

**Cost.** A stale mark is up to 10 bytes longer, and a muted wave reads the graph's row of each value that it changes. While a muted value cannot be computed, each id that is written takes one small row, which counts towards the space's size. Later waves delete them.

**Limits.** If both kinds of write changed its inputs, it fires once for both: no state between them could be computed.

**A wave without room for its inputs.** The store could not follow an input that was still marked stale, so the value fired. The real executor made such waves in the scheduler's tests, with 100 or 400 bytes of room, whenever a client read the value. Now a followed value that has been stuck, or was stale at a handover, takes room only after all that it rests on (`committing/overdue.rs`). A read of it can wait some waves longer. It loses that place only if a wave has left it out and a commit that fires triggers then changes what it read: it will fire anyway, and steady writes could starve it.

**A second import just before its wave.** At first any change cost the value that place, so it went ahead of its inputs and fired for the two imports. Now it keeps it. So steady imports that fill every wave with its inputs can keep a read of it waiting until they pause.

**A wave without room for the marks of others.** The store could not trust the graph, so the value fired. Now the wave names the values whose part of the graph it leaves up to date, and the store follows those.

**A cycle that a full wave splits.** No order puts each value of a cycle after the others, so the first to go read one that was still marked stale, and fired for the import. To let a cycle exceed the wave's room would leave waves without a bound, and to mute in doubt would lose ordinary writes' triggers. But the store needs only the lists of inputs, not the values. So a member that precedes new inputs of its cycle now sends its own list alone, under its stale mark, and its value in a later wave. The wave names the values for which the store has every list, and for those the store follows stale nodes too. Nothing about this is stored, so a handover between the waves only makes the next holder begin again. Such a cycle takes at least one more wave. Interrupting those waves showed [another bug](a-value-stored-before-its-inputs-fires-for-a-later-import.md), and the random histories for that [a third](a-second-import-hid-a-write.md).

**A write that overtook its wave.** The store found the note of a write that the value did not hold yet, and fired for the import alone. Now it refuses that wave as a conflict, and the value is computed again. Under steady writes the holder takes a turn.

**Tests.** `a_value_that_cannot_be_computed_after_an_import_fires_only_for_…`, `an_import_does_not_mute_a_value_that_could_not_be_computed_after_a_write`, and `a_value_that_cannot_be_computed_stays_muted_through_…`, which are two, and `…_stays_muted_though_what_it_reads_fills_many_waves`. `overdue::a_muted_value_…`, `a_write_that_overtakes_…` and `split_waves::a_muted_cycle_…` show the last four cases with the real executor. The scheduler's random histories now demand every ordinary write's trigger also where loads fail.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
