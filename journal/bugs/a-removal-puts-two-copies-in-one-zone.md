# A removal puts two copies in one zone

**Open,** and without a test. **Found by** a tester of the core, on real processes of 0.4.0, with a control that passed.

`cluster remove` under load can leave two of a shard's copies in one zone, unreported.

**Cause,** from reading. `Fleet::taker` passes over the right zone's store once its budget is spent.

**Untried.** Let a drain wait for that budget.
