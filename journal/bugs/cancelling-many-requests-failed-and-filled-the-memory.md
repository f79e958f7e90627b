# Cancelling many requests failed, and filled the memory

**Found by** a tester of the core, in plain use on one node.

**How it showed.** One run cancelled 10,000 waiting requests, each with a `context` of 10 KB. It failed for "onChange events" in a space without triggers, and the requests went on. With 4,000 contexts of 250 KB, the leader grew from 233 to 1,422 MiB within a second.

**Cause.** Each cancel read its request and queued the reply, with the whole context, in the run's own edit. The edit's size was checked only at its end. Requests that replace others by their keys took the same path.

**Fix.** An edit carries out 4 MiB of cancels, and notes the others for a chore: see [small requests, large rows](../small-requests-large-rows.md). In the tester's cases the run now commits, all replies come, and the leader grows from 217 to 288 MiB, and from 252 to 292.

**Cost.** Until the chore is through, that program's other requests neither start nor end, and the cancelled ones are still listed as pending. Two new kinds of row. Before `finalize` such a run still fails with the same error, but it stops at 80 MiB.

**Tests.** `one_run_cancels_many_large_requests_…`, `the_replies_to_many_large_requests_that_one_run_replaces_…`, `a_successors_cancels_leave_many_large_requests_…`.
