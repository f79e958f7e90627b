# A restored store gave way to its past

Found by a tester of the operator's tools. After a restore from snapshots, a store that had joined between them exited as "started again elsewhere", although no other start of it ran. Nothing served until it was restarted.

**Cause.** A restored disk starts with a low number. A store whose snapshot did not know the newcomer heard that start first. Then the others told it of a start with a higher number, from before the restore. It took the order in which it heard of them for the order of the starts, and told the running one that it had been replaced.

**Fix.** A node concludes that one start has replaced another only if it hears the later one itself. Otherwise it passes on what it was told. The restored start is still refused, and takes a higher number. There is no cost.

**Test.** `replica/tests/simulation/restores.rs`: `a_store_that_joined_between_the_snapshots_…`.
