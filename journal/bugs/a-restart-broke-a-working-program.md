# A restart broke a working program

**Found by** testers of rights, of reads and of programs. A program with a costly top level and `cpuMs: 20` did 20 events of 20, and none after a restart. The same failure was stored in an index and a derived value.

**Cause.** The run that found the cache cold paid for the top level. It was cut off, so nothing was ever cached.

**Fix.** A top level is charged only if it logs or asks something of its run, and then in full, to every run. The moment that it does so is noted beside the bytecode, so a program cannot get free time again and again by being cut off.

**Twins.** A module that failed as it loaded was compiled for each event, outside its limit: bytecode is now cached before it is evaluated. A snapshot of over a sixteenth of the cache was dropped in silence: such modules have a second cache.

**Cost.** That cache can take another eighth of an executor's memory. A top level that does not fit even there is evaluated for each run, and not charged.

**Tests.** `a_top_level_counts_against_every_run_or_against_none_…`, `a_large_top_level_is_kept`.
