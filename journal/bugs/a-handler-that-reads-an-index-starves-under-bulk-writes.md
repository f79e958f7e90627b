# A handler that reads an index starves under bulk writes

**Found by** a tester of derived values. One client rewrote 10,000 small documents under three indexes, commit after commit. A handler that counted the indexes had not ended after 30 s and some 40 turns, and its program's later events waited. It ended within about 1 s once the writer stopped. With 2,000 documents a commit it ends at once. Nothing is lost or answered wrongly.

**Cause.** Catching up with the writes between two turns makes more rows than a wave takes (`derived_bytes`, 4 MiB). The index's job then waits for a wave, that wave ends the turn, and the writes that it held put the index behind again. Longer turns do not help, since bytes end them. In the scheduler's harness, with a still smaller limit, the handler starved without getting a turn at all, apparently because a job that stalls counts no loss.

**Not fixed.** No fix was tried. The likely one lets that wave keep the turn while a shielded handler waits for a stalled index that is not scanning, and counts a stall as a loss. It would hold direct writes over many waves, for as long as the index is behind, and there was no time to bound and test that.

**Test.** `known_issue_a_handler_starves_under_bulk_writes_whose_index_rows_fill_a_wave`, in `scheduler/indexes.rs`. Its control, `a_handler_gets_through_bulk_writes_whose_index_rows_fit_a_wave`, differs only in the limit.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
