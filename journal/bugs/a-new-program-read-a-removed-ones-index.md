# A new program read a removed one's index

**Found by** testers of reads and of backups. A program was removed, or replaced by a restore, and its successor had an index of the same name and `version`. Queries went on answering by the old keys. A third tester raised `cpuMs`, and an index with a `version` went on failing for the old limit.

**Cause.** The `s` row holds only the version. A space that opened looked only at each program's last state, so it missed a removal that no executor had seen.

**Fix.** An index keeps its rows only if every deploy since has named it alike, and none was a restore's. Other deploys leave a note among its `t` rows. If the index then has a failed document, it is built anew. An executor of 0.4.0 drops that note.

**Cost.** A restore builds the indexes of each program that it changes, even if only in its config.

**Still open.** If a program is removed and made again between two waves, its own trigger hears of its new value as a change from the old one. `known_issue_a_program_that_is_made_again_at_once_hears_of_its_first_value` shows it. No fix was tried.

**Tests.** `index_versions` of the scheduler.
