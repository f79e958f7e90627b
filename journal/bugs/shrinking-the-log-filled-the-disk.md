# Shrinking the log filled the disk

**Found by** a tester of the core. After thousands of tiny writes and 150 large ones, two of three stores on disks of 512 MiB exited for lack of room.

**Cause.** A nearly full store [copies a short log](the-log-filled-a-small-disk.md) twice, to free its files. It judged the log's size by the entries in its middle, so 100 MB passed for under 16, and it did not look at the free disk.

**Fix.** It adds the entries up, and stops beyond 16 MiB. It copies them only if that fits.

**Cost.** The log's writes wait for that reading, of up to 16 MiB at each attempt.

**Test.** `a_long_log_is_not_copied_to_make_room_…`.
