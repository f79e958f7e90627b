# Small requests, large rows

Admission weighs a request by its own size. But one that names 10,000 things costs what their rows take, which can be 10 GB. Testers showed that for [expectations](bugs/expecting-large-documents-stalled-other-spaces.md) and [cancels](bugs/cancelling-many-requests-failed-and-filled-the-memory.md). The rule now is that an edit reads a *step*, 4 MiB, of the rows that it only names. The options below were weighed by reasoning, and only the last of each table was built.

## Expectations

| Option | Against it |
|---|---|
| Refuse beyond some bytes | The limits allow such a commit, and it has worked. |
| Read only the start of a row | RocksDB reads and decompresses the whole block. |
| A small row with each large document's version | A write does not know what it replaces, so every write would have to delete one. Stored documents would have none. |
| Read on a reader thread | Events' loads share those, and the answer would still have to be kept current. |
| **Hold the commit, and read in the lane's spare time** | |

The commit waits in the write barrier. The leader keeps the versions that it has found, and each write to the space updates them, so the commit is judged at one moment like any other. They are not in the space's cache, which any failed edit may drop. A commit with up to four expectations takes none of this path.

## Cancels

| Option | Against it |
|---|---|
| Fail the run with a clear error | Requests would go out that the program has cancelled within every limit. |
| Hold the wave, and read ahead | It still has to write up to 2.5 GB of replies in one entry. |
| Mark each request, and let it end at its turn | The reply to a replaced request could follow its successor's, and one that waits for a limit would get its reply hours later. |
| **A line of cancels for each program** | |

While a program's line has any, its requests stand still. That keeps the rows in place and the replies in order. It is by program so that a confined one cannot stop the owner's requests. One step goes into each commit of the log.

A cancelled timer is read only to keep the space's count right, since it may have fallen due already. Deleting it unread would make that count wrong, and a count of zero stops all timers. So it gets a small row that keeps it from firing, and the timers' chore deletes both.

## The other rules that take lists

| Rule | Bound |
|---|---|
| A program's removal | It already went on in steps of rows, which now count bytes too. |
| Overwrites and deletions under a trigger | The 32 MiB of their events. Without a trigger, nothing is read. |
| The same near a space's limit | No row is read once the run has freed 40 MiB, which is more than it can add. |
| A batch's keys, and clearing failures | Keys' rows are small, and clearing has steps of 512 KiB. |
| An operator's cancel of a request | Its id does not say where its row lies. It waits like a commit while that is searched for, and an edit that moves the row tells the search. |
| Removing derived values where some hold errors | Each is read to count those. A wave that would read over 16 MiB is refused, and comes again in parts. |
| Starting requests | 2 MiB a tick, and then the rest of one host's turn. |
