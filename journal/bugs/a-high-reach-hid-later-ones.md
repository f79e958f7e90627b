# A `reach` that was too high hid later ones

**Found by** a tester of reads, from reading.

**Cause.** A watch kept only the highest seq that it was to reach, so a lower one got no update until that had come.

**Fix.** It keeps the lowest too, in one type for both kinds of watch.

**Cost.** Between the two, it can send empty updates that nobody asked for.

**Test.** `a_seq_that_is_too_high_hides_no_later_one_to_reach`.
