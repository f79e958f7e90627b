# A new program read a removed one's index

**Found by** testers of reads and of backups. A program was removed, or replaced by a restore, and its successor had an index of the same name and `version`. Queries went on answering by the old keys. A third tester raised `cpuMs`, and an index with a `version` went on failing for the old limit.

**Cause.** The `s` row holds only the version. A space that opened looked only at each program's last state, so it missed a removal that no executor had seen.

**Fix.** An index keeps its rows only if every deploy since has named it alike, and none was a restore's. Other deploys leave a note among its `t` rows. If the index then has a failed document, it is built anew. An executor of 0.4.0 drops that note.

**Cost.** A restore builds the indexes of each program that it changes, even if only in its config.

**A twin.** If a program was removed and made again between two waves, its own trigger heard of its new value as a change from the old one. Such a deploy now waits until the removed program's values are deleted, and gets 503 if no executor does that: `a_program_that_is_made_again_at_once_…`.

**Tests.** `index_versions` of the scheduler.
