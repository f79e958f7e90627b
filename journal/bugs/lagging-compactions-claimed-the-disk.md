# Lagging compactions claimed all of the free disk

**Found by** [a benchmark on real machines](../service-on-machines.md). Stores counted as nearly full with 10 GB of 24 free, refused posts and fetched no copies.

**Cause.** Compactions are sized to need under a third of the free disk, but their backlog was bounded only by a count of files in the first level. So that level and the next outgrew their sizes, and the claim grew with them.

**Fix.** While the claim is over a third of the free disk, compactions do not rest, and a new file waits while one is due. Waiting only beside a running one missed those whose thread was slow to begin. Writers then slow down as for any slow disk.

At first that overfilled the tests' disk of 50 MB: the waiting write held an iterator, which kept all files that the compactions replaced. It now lets go first.

**Cost.** A tight disk absorbs a shorter burst. The benchmark was not repeated.

**Test.** `compactions_that_lag_claim_at_most_half_of_the_free_disk`.
