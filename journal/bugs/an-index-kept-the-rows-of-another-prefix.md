# An index kept the rows of another prefix

**Found by** a random test of the scheduler, once builds took other steps.

**Cause.** A new prefix was stored only when its index was next clean, if that was dirty already. Its rows were stored earlier. If the prefix then changed back
under the same version while the space had no holder, the next one saw no change.

**Fix.** A new prefix goes with the next wave that has room, and a build loads nothing until then.

**Test.** `a_prefix_that_changes_back_after_a_handover_keeps_no_row_of_the_other`.
