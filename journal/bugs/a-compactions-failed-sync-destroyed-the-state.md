# A compaction's failed sync destroyed the state

**Found by** a tester of the operator's tools, as a twin of [an earlier loss](a-failed-sync-destroyed-the-state.md).

**How it showed.** One sync of the manifest failed in a compaction. In 7 of 17 runs an only copy never started again, since the manifest named a file that was gone.

**Cause.** The record stayed in the manifest, and RocksDB deleted the compaction's output a second later. It means to keep such files. From its source, it forgets that at the next change of options, which counts as a successful commit although it writes nothing. A store changes options whenever it fits compactions to its disk and cores.

**Fix.** If a file is missing, a start tries the manifest without its last records, in a copy. Each such beginning is a state that a crash could have left. It counts only if all its files are there and it reaches the note `SEQUENCE`. An only copy's log must fit it too, before the real manifest is cut. That also mends a folder which has already been harmed.
Withholding the changes of options would leave a race, since the store hears of the error only afterwards.

**Cost.** Up to eight more read-only openings at a start that lacks a file.

**Tests.** `a_state_opens_without_the_output_of_a_compaction_whose_inputs_are_left`, `no_lost_file_passes_for_an_unfinished_change`.
