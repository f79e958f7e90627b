# A learner of a lost history never caught up

**Found by** a reading of the code.

**Cause.** The restored voters' best log may end in entries that the lost history had replaced. A learner with a later snapshot then has a later term at an index than its leader.
It dropped the leader's appends, and started its fetches over, for ever.

**Fix.** A committed entry of an earlier term, at or beyond its own last committed one, also shows the learner that its history is lost. It starts afresh.

**Test.** `a_learner_gives_up_entries_of_a_later_term_than_those_that_the_voters_went_on_from`.
