# Runs that listed empty ranges never ended

**Found by** a tester of `ctx`. Twelve handlers each listed ever new empty ranges. None committed or failed in two minutes, and other spaces waited for up to 22 s.

**Cause.** While memory is short, an eviction follows each time slice, and it first copied every span that any job had listed. That took far longer than the slice, and counted against no run.

**Fix.** A space that has gathered over 2,048 spans rests from eviction, for a millisecond for each 16 more. Ranges also count towards the cache's size by their length.

**Rejected.** A limit on listings, which programs that follow the manual could meet.

**Cost.** Such a space frees its cache later.

**Test.** `eviction_does_not_copy_all_that_a_run_has_listed_…`.
