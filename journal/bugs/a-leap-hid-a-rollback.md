# A leap of seqs hid a rollback

**Found by** the full suite on a loaded machine. `a_restore_repeats_no_id_leaves_no_lost_value_on_show_and_is_reported` failed once, with no `rollbackNoticedAt`.

**Cause.** A watcher or a holder shows a rollback by a seq that the space never had. Since [seqs leap with each era](versions-recurred-after-a-restore.md), the first write takes the space past all that they have seen, and only the first leader knew where it had stood. That the failed run met a second leader is a guess from the code; the direct test shows the bug.

**Fix.** The header keeps the two ends of its last leap. A seq between them was never given out in this history, so whoever has seen one shows a rollback.

**Cost.** About twelve bytes in the header of a space that has leapt.

**Test.** `a_watcher_or_a_holder_shows_a_rollback_also_after_the_seq_has_leapt_past_what_it_saw`.
