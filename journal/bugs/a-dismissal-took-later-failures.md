# A dismissal under a prefix took later failures

**Found by** a tester of feeds and work in bulk. It dismissed a failure that came after its start, and that nobody had seen.

**Cause.** Each space's bound was fixed by the first step that arrived there. So the held-up step of a killed command could take later ones too.

**Fix.** The command finds each space's last failure first, and every step names it.

**Test.** `a_dismissal_under_a_prefix_spares_failures_that_come_after_its_first_step`, and the test of interrupted runs beside it.
