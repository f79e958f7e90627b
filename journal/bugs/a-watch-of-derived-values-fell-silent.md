# A watch of derived values fell silent without an executor

**Found by** a tester who followed a lead from a reading of the code. With the only executor dead, a write to an input left the watch on the old value, with no error.

**Cause.** A channel's renewal named spaces with stale marks, but not those whose changes no holder had seen. So the node never made the read that would have failed.

**Fix.** It also names a space whose derived values have not been current for 2 s.

**Cost.** While a space's values lag that long, each watch of them is read again once a second.

**Test.** `a_renewal_names_a_space_whose_derived_values_wait_for_an_executor`.
