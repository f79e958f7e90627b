# A passing read error marked all copies for good

**Found by** a tester who followed up the journal's leads. Three disks gave `EIO` for two seconds, and 75 s later the space still answered 503.

**Cause.** Only a sound copy could replace a marked one, and nothing took a mark back.

**Fix.** A thread reads marked copies again, entries and rows, past the caches, and clears the mark if all of it reads. It does so for bad files too, unless their bytes were wrong. Reads in vain take a tenth of its time. A write-back repeats a failed read for 3 s before it stops the store.

A row that reads but cannot be decoded clears the mark too, until the next read of it.

**Test.** `a_copy_and_its_file_are_acquitted_once_the_disk_reads_them_again_and_no_sooner`.
