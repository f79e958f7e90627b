# Reads between writes cost the square of the writes

**Found by** a tester of the core. A handler that reads a current derived value before each write fails with `limit_exceeded` from about 5,500 writes. One that lists a prefix's first document and deletes it, over and over, fails from about 4,000. The failure is visible, and nothing commits.

**Cause.** After each write, the values downstream of the run's writes are worked out from all of them. And each listing walks over all that the run has deleted.

**Still open.** The likely cure is to follow only the ids that are new since the graph last changed, and to remember the span in which a listing found nothing. That was drafted, and not built: a slip in either cache would give a wrong answer in place of a visible failure. Reading the value or the listing once, before the loop, avoids it.

**Test.** `known_issue_reads_between_writes_…`, which only reports.
