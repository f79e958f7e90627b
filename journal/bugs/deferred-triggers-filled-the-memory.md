# Deferred triggers filled the memory

**Found by** a tester of the routes and of `ctx`. Sixteen confined programs followed 500 nested prefixes each, and one run wrote 10,000 tiny documents. Each node in turn passed 2 GiB, and again after a restart. So did one such commit beside 4,000 confined programs with one prefix.

**Cause.** Deferral, an earlier fix, had lifted the bound on a commit's events. Each document still got a list of all its triggers, which kept its capacity when they were left out.

**Fix.** Once a program is left out, a commit counts its changes for each prefix, and turns those counts into debts at its end. Its cost for a document no longer depends on how many programs are left out.

**Rejected.** A limit on deferred events, since a confined program could then fail others' small commits again.

**Cost.** None.

**Test.** `a_commit_that_owes_millions_of_events_takes_no_memory_for_each`.
