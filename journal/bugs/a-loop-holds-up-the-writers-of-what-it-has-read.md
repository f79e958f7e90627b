# A loop holds up the writers of what it has read

**Open. Found by** [the trials of fairness among programs](../fair-programs.md#long-runs). Writers wait for up to the loop's CPU limit, in the end about once in two minutes.

**No fix keeps the promises.** Take a handler that reads a document, and then computes for a time that depends on its value, while clients keep writing new values.

1. Its event must end, since all accepted work gets done.
2. It must see the very state that its commit follows, also if it fails. So the document cannot change during its last run.
3. That run cannot be cut short: it may be about to succeed, and a loop over one value says nothing about the next.

So writers wait once for each such event, for as long as its run takes. Only the pauses between those waits can be chosen.

| Option | Why not |
|---|---|
| Give a shield only after a spoiled run has ended within its limits | A loop's event would never end while the writes last, nor any behind it. |
| Keep a spoiled run's failure | It breaks the second point. A write that mends the input could commit before a failure that the old input caused. |

A lower `cpuMs` shortens the wait.

**Test.** `known_issue_a_long_run_holds_up_the_writers_of_what_it_has_read`.
