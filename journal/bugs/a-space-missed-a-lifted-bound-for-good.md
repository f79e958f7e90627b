# A space that had missed `can: null` stayed confined

**Found by** a tester of the layers of settings. It refused the release that lifted the bound, and took the next, which left it out. Only its handlers then failed with `forbidden`. No release had this fault.

**Cause.** A space could not tell a bound that a release had lifted from one that its prefix had never known.

**Fix.** It looks at what the releases that it has skipped have named.

**Test.** `a_space_that_has_refused_the_release_which_lifted_a_bound_loses_it_with_the_next`.
