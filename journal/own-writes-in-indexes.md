# A handler's own writes in an index

**The problem.** A handler that reads an index sees its own writes there. The executor kept those writes' entries and rows outside all of the run's limits, and made the rows in one piece.
One run [took 1.3 GB](bugs/one-run-that-read-its-index-filled-the-memory.md), and another [held its lane for 10 s](bugs/an-index-over-own-writes-froze-other-spaces.md).

What shapes the answer is that a blocked run may be dropped, and then starts again from its first write. Only the chosen options were built.

| Question | Option | |
|---|---|---|
| What is an entry kept under? | The document's value | That keeps every version. |
| | The number of the write | Free, but right only if a run that starts again repeats itself exactly. |
| | A BLAKE3 digest of the value | Chosen. A value is hashed twice, and only if the handler reads an index over it. |
| Who makes the rows? | The private job that makes the entries | The run would wait for it, might be dropped, and would need the rows of an earlier moment when it started again. |
| | The run's own read, 64 KiB at a time | Chosen. Between slices the run counts as preempted, so it keeps its place, takes its turn among long runs, and is never dropped. |
| What about totals? | Load each and change it | A key of eight parts has nine, and each took a load and a pinned cell. |
| | Keep the differences | Chosen. The run also no longer depends on totals that it has not read. |
| How is the time charged? | By the sandbox's clock | It charges only the call that answers, since the number of the others depends on the cache. |
| | 1 µs for each row that changes | Chosen. It goes to the limit for derived values and indexes over own writes, and the simulator sees it. |

**The limit** is 64 MiB, beside the 64 MiB of the run's own memory. A row counts for its texts and 128 bytes, so that is about 300,000 short ones. A handler that changes more and then reads the index now fails, where it used to hold its node up. Without the read it commits as before.

These counts belong to one attempt (`scheduler/attempt.rs`). Nothing yet adds them up over a node.
