# A missing log file passed for a purged one

**Found by** a model reading raft-engine's start, and then tried on real processes.

**How it showed.** A store took 80 documents into three log files, was killed, and lost one file.

| Deleted | One copy | Three copies |
|---|---|---|
| The first or the middle file | It logged an error, became ready, and answered 404 for all 80. | It fetched the damaged groups again, and kept the folder. |
| The only rewritten file | It refused to start. | It set the folder aside. |

**Cause.** raft-engine uses some purged files again and deletes others, so a gap in the numbers is normal. It ignores all files before a gap, and cannot know which file should be the first.

**Fix.** The note of the log's end also names the first file of each series. It is synced before a file is renamed or deleted, in the layer that all those calls pass. A purge raises it at once, so the write that reuses a file does not wait. Refusing every gap would have refused sound logs, and missed a lost first file.

A start without the note, such as the first after 0.3.0, goes by [what the log holds](../torn-or-damaged.md#older-files).

**Tests.** `a_log_that_lacks_any_of_its_older_files_is_corrupt`, and on real processes the two `…_that_lacks_an_older_log_file_…`.
