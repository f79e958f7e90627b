# Shards that cannot commit hold up other shards' large runs

**Open. Found by** reasoning about [the node's budget](../one-budget.md), whose price it is. Before that, such a node ran out of memory.

**How it shows.** Spaces in a quarter of the hashes each finish a large run, and their waves are not taken. A run of the same size in another space then waits until they are. Much smaller runs pass. With a sixteenth of the hashes, it does not wait.

**Cause.** A wave in flight must be kept until its fate is known, or its lease has ended. One sixteenth of the hashes may hold half of what finished runs may, so two can hold it all.

**Not tried.** An executor could give such a space up, and ignore its lease from then on, as if it had crashed. That must not happen to a store which is only slow, or it would add lost leases to an overload.

**Test.** `known_issue_large_runs_of_shards_that_cannot_commit_…`.
