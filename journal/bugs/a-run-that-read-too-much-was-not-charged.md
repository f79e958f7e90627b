# A run that read too much was not charged

**Found by** a tester. Ten runs of 300 ms counted no CPU time.

**Cause.** The time was taken only when a run ended by itself.

**Fix.** It is noted at each pause too, and counts if a limit on reads ends the run there.

**Tests.** `a_run_that_reads_too_much_is_charged_its_time`.
