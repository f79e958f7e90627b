# A bad manifest was never repaired

**Found by** a tester of disks. The scrub kept having copies replaced, the file stayed, and the next start began empty.

**Cause.** Only files of rows could count as bad, and a new copy does nothing for the manifest.

**Fix.** RocksDB has all of the manifest in memory, so the scrub has it write a new one, and `CURRENT` with it. That costs no rows, and works for an only copy. If the state would still not open, that counts as a bad file.

**Test.** `the_scrub_finds_and_mends_what_would_fail_a_start`.
