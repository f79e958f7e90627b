# An emptied space stayed full

**Found by** a tester who recorded requests to full spaces. After all its documents were deleted, a space with an index still refused writes, and its executor opened it afresh up to 290 times a second.

**Cause.** The store looked for an index's rows among the derived values. So a deleted row freed nothing, and each lowered total counted as new. Once the allowance was spent, waves of pure deletions were refused.

**Fix.** It reads the right rows. A refusal that has the space opened afresh also comes at most once a second.

**Cost.** None that is known.

**Test.** `an_index_of_a_full_space_may_always_lower_its_totals`.
