# A failed read cut the log

**Found by** giving `EIO` to the trial that showed [the same for a lack of memory](a-lack-of-memory-cost-sound-data.md). After one failed read at its start, a lone store silently lacked 166 of 200 acknowledged documents.

**Cause.** raft-engine takes any error in the newest file for a torn write, and truncates the file before it returns. The first fix waited out only the errors that are not the disk's.

Our own code had the same flaw, found by reading. After the replay it reads each entry that has replaced another, and took a failed read for a wrong entry. It then dropped all entries of the group, durably.

**Fix.** The file system under raft-engine repeats a failed read: for 3 s at a start, and for 50 ms later, when other work waits for it. Those times are guesses, not measured on a failing device. Once a read has failed for good, its files refuse the replay's truncation, and the start reports a corrupt folder and names the file. So does the check of replaced entries. A store with other copies then sets the folder aside, whole. One with an only copy refuses to start.

| Option | Verdict, by reasoning |
|---|---|
| Only repeat the read | An error that lasts a little longer loses as much. |
| Repeat it for ever | A bad sector would keep down a store that the others could repair. |
| Read all files once before the replay | The replay's own read can still fail. |
| raft-engine's `AbsoluteConsistency` | It also refuses the torn end that an ordinary crash leaves. |
| Refuse the truncation | Chosen. It holds however long the error lasts. |

**Limit.** Wrong bytes that the disk returns without an error, in the newest file, still looked like a torn write, until [the log noted its syncs](../torn-or-damaged.md). And a bad sector just behind the last record counts as damage, though it holds nothing.

**Tests.** In `disk_faults/reads.rs`, these fail without the fix: `a_passing_error_of_the_disk_costs_the_log_nothing`, `a_log_that_a_start_cannot_read_is_corrupt_and_keeps_its_bytes` and `a_bad_sector_that_the_replay_skips_costs_no_entries`.
