# An upgraded folder's label still said format 1

**Found by** a tester of the operator's tools.

**How it showed.** 0.1.0 opened a folder that 0.2.0 had written, and logged that it cut the log before it refused the rows.

**Cause.** The label had a format number of its own, which nobody raised with that of the rows.

**Fix.** The label says 3. A start that finds 1 replaces the label atomically before it opens the log or the state. Both earlier releases read the label first, and refuse any other number than 1.

**What it cost.** After one start of this release, there is no way back but a backup.

**Test.** `an_earlier_releases_folder_opens_whole_and_is_then_closed_to_that_release`.
