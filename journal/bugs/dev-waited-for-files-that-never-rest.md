# `tidewell dev` waited for files that never came to rest

**Suspected by** a tester of the clients, and confirmed by the test.

**Cause.** A save counts once two looks in a row agree. While an error is shown, any new file made a look differ, so a folder of changing temporary files kept the mended program from being deployed. A source file that is rewritten all the time did the same without an error.

**Fix.** After 20 looks that differ, about 3 s, it deploys what is there.

**Cost.** In such a project the page reloads every 3 s, as it already did for files that change more slowly.

**Test.** `a_save_counts_although_other_files_keep_changing`.
