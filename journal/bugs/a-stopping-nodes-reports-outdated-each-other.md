# A stopping node's reports outdated each other

**Found by** reading. Counts were lost if eight later reports overtook one.

**Cause.** A stopping node reported in every round, and the store remembers eight numbers.

**Fix.** A space of such a node sends an early report only when all its others have been answered.

**Tests.** `a_stopping_node_sends_no_report_that_could_overtake_its_last`.
