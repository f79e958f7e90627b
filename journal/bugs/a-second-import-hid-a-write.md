# A second import hid a write from a value that could not be computed

**Found by** a developer, with random histories of imports, failed loads and handovers in the scheduler's harness. It has not been shown on real processes. Two cases are **still open**.

**How it showed.** A followed value could not be computed after an import, so it was [muted](a-stuck-value-fired-by-the-later-write.md). An ordinary write changed a document that it reads. A second import then made it read other documents. Once it could be computed, it fired nothing, so the write was never told. The stored value was right.

**Cause.** The store looked for ordinary writes only among what the value read in the end.

**Fix.** Before each run of commits that skip triggers, the store also follows the stored inputs of every muted value. One that rests on a noted write is no longer muted. Each muted mark has a note of its own, so that this needs no scan of the graph.

**Cost.** One small row for each muted mark. While there are any, an import that follows an ordinary write reads their part of the graph, in one step: about a second for 8,000 values on a busy machine.

**What failed.** A tester of the fix stalled a store for 41 s with 8,000 muted values that each listed others. The marks' notes lay among those of deploys, which each such value scans. The scan now leaps over them.

**Still open.** The write may be to a document that the value reads only between the two imports: neither when it was last computed, nor in the end. That state can never be computed, so nothing tells this write from an unrelated one. To fire in doubt would make every unrelated write between two imports fire such a value for the imports. To refuse the second import would hold it for as long as a load fails. No other fix is known.

The same tester showed the reverse on real processes, which this fix brought in. If the first import made the value stop reading a document, a write to that document and any second import make it fire for the first import alone. The store sees the same rows as in the case above, since the state between the imports cannot be computed. So one of the two must be wrong, and a trigger too many is the smaller harm.

**Tests.** `a_second_import_does_not_hide_a_write_…`. `known_issue_a_write_to_what_a_muted_value_reads_only_…` and `known_issue_a_write_to_what_a_muted_value_no_longer_reads_…` show the open cases, and `muted_values_that_list_others_…` counts the scanned rows. Beyond their usual seeds, the random histories that found it meet such a sequence in about 1 of 12,000, such as seed 11426.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
